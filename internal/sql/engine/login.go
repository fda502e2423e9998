package engine

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

const (
	// A client host may try maxFailedLogins wrong passwords for one user name at once, and then one in each failedLoginInterval.
	maxFailedLogins     = 10
	failedLoginInterval = 250 * time.Millisecond
	// loginQueueTimeout limits the wait behind other logins of the same pair.
	loginQueueTimeout = 5 * time.Second
	// maxThrottledPairs bounds a generation of loginThrottle. Evicting a pair costs that many failed logins.
	maxThrottledPairs = 1 << 15
	maxThrottledName  = 128
)

// loginThrottle limits the guesses at passwords. It is keyed by host too, so that a guesser cannot lock the account out elsewhere,
// and a success resets nothing, so that a busy application does not help a guesser on its host. Logins beyond the limit wait in
// order of arrival, so that a client which keeps retrying an old password only delays the others. It is safe for concurrent use.
type loginThrottle struct {
	mutex sync.Mutex
	// current and previous have the pairs whose login has failed.
	current, previous map[loginPair]*loginQueue
}

type loginPair struct{ userName, host string }

// loginQueue orders the logins of one pair.
type loginQueue struct {
	// lock guards expiry, and serves its waiters first in, first out.
	lock *semaphore.Weighted
	// expiry is the time at which all failures are forgotten.
	expiry time.Time
}

// tryLogin returns the result of isAccepted, or an error without calling it if the wait times out or ctx ends.
// It calls beforeWait before it may block.
func (throttle *loginThrottle) tryLogin(ctx context.Context, pair loginPair, beforeWait func(), isAccepted func() bool) (succeeded bool, _ error) {
	queue, succeeded := throttle.findQueueOrTryLogin(pair, isAccepted)
	if queue == nil {
		return succeeded, nil
	}
	if !queue.lock.TryAcquire(1) {
		beforeWait()
		ctx, cancel := context.WithTimeout(ctx, loginQueueTimeout)
		defer cancel()
		if err := queue.lock.Acquire(ctx, 1); err != nil {
			return false, err
		}
	}
	defer queue.lock.Release(1)
	if delay := time.Until(queue.expiry) - (maxFailedLogins-1)*failedLoginInterval; delay > 0 {
		beforeWait()
		time.Sleep(delay) // It is at most failedLoginInterval.
	}
	if isAccepted() {
		return true, nil
	}
	queue.expiry = time.Now().Add(max(time.Until(queue.expiry), 0) + failedLoginInterval)
	return false, nil
}

// findQueueOrTryLogin returns the queue of pair if an earlier login has failed, and otherwise nil and the result of isAccepted.
func (throttle *loginThrottle) findQueueOrTryLogin(pair loginPair, isAccepted func() bool) (_ *loginQueue, succeeded bool) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if queue := cmp.Or(throttle.current[pair], throttle.previous[pair]); queue != nil {
		return queue, false
	} else if isAccepted() {
		return nil, true
	} else if throttle.current == nil || len(throttle.current) == maxThrottledPairs {
		throttle.previous, throttle.current = throttle.current, map[loginPair]*loginQueue{}
	}
	throttle.current[loginPair{strings.Clone(pair.userName), pair.host}] = &loginQueue{semaphore.NewWeighted(1), time.Now().Add(failedLoginInterval)}
	return nil, false
}

func (engine *Engine) authenticate(ctx context.Context, login *wire.Login, address string, beforeWait func()) (identity, error) {
	engine.node.BeginRead(context.Background()) // The account may just have been created on another node.
	user, directory, err := engine.accounts.findAccount(login.User)
	if offset := strings.LastIndex(login.User, asOfSuffix); offset >= 0 && user == nil && err == nil {
		user, directory, err = engine.accounts.findAccount(login.User[:offset])
	}
	if err != nil {
		engine.logger.Error("SQL accounts cannot be read", "error", err)
	}
	// An unknown user gets the same work and the same answer as a wrong password. Its name is not logged, because it may be a password.
	candidate := cmp.Or(user, &account.Account{IsLocked: true})
	host, _, _ := net.SplitHostPort(address) // An address without a port has the empty host.
	name, _, _ := strings.Cut(login.User, asOfSuffix)
	tlsErr := candidate.CheckTLS(login.TLS)
	succeeded, timeoutErr := engine.loginThrottle.tryLogin(ctx, loginPair{name[:min(len(name), maxThrottledName)], host}, beforeWait, func() bool {
		return login.MatchesPassword(candidate.Verifier) && !candidate.IsLocked && tlsErr == nil
	})
	if succeeded {
		return newLoginIdentity(user, directory), nil
	}
	attributes := []any{"user", candidate.Name, "client", address, "is_throttled", timeoutErr != nil}
	if tlsErr != nil {
		attributes = append(attributes, "tls_error", tlsErr)
	}
	engine.logger.Warn("SQL authentication failed", attributes...)
	if timeoutErr != nil {
		return identity{}, sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s': too many failed logins from this host; retry later", login.User)
	}
	return identity{}, sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s'", login.User)
}
