package engine

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

const (
	// A client host may try MaxFailedLogins wrong passwords for one user name at once, and then one in each failedLoginInterval.
	MaxFailedLogins     = 10
	failedLoginInterval = 6 * time.Second
	// maxThrottledPairs bounds a generation of loginThrottle. Evicting a pair costs that many failed logins.
	maxThrottledPairs = 1 << 15
	maxThrottledName  = 128
)

// loginThrottle limits the guesses at passwords. It is keyed by host too, so that a guesser cannot lock the account out elsewhere,
// and a success resets nothing, so that a busy application does not help a guesser on its host. It is safe for concurrent use.
type loginThrottle struct {
	mutex sync.Mutex
	// current and previous have the time at which all failures of a pair are forgotten.
	current, previous map[loginPair]time.Time
}

type loginPair struct{ userName, host string }

// tryLogin calls isAccepted unless the pair must first wait for delay.
func (throttle *loginThrottle) tryLogin(pair loginPair, now time.Time, isAccepted func() bool) (succeeded bool, delay time.Duration) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	backlog := max(cmp.Or(throttle.current[pair], throttle.previous[pair], now).Sub(now), 0)
	if delay = backlog - (MaxFailedLogins-1)*failedLoginInterval; delay > 0 {
		return false, delay
	} else if isAccepted() {
		return true, 0
	} else if throttle.current == nil || len(throttle.current) == maxThrottledPairs {
		throttle.previous, throttle.current = throttle.current, map[loginPair]time.Time{}
	}
	throttle.current[loginPair{strings.Clone(pair.userName), pair.host}] = now.Add(backlog + failedLoginInterval)
	return false, 0
}

func (engine *Engine) authenticate(login *wire.Login, address string) (*account.Account, error) {
	engine.node.BeginRead(context.Background()) // The account may just have been created on another node.
	name, _, hasSuffix := strings.Cut(login.User, asOfSuffix)
	user, err := engine.accounts.findAccount(login.User)
	if hasSuffix && user == nil && err == nil {
		user, err = engine.accounts.findAccount(name)
	}
	if err != nil {
		engine.logger.Error("SQL accounts cannot be read", "error", err)
	}
	// An unknown user gets the same work and the same answer as a wrong password. Its name is not logged, because it may be a password.
	candidate := cmp.Or(user, &account.Account{IsLocked: true})
	host, _, _ := net.SplitHostPort(address) // An address without a port has the empty host.
	succeeded, delay := engine.loginThrottle.tryLogin(loginPair{name[:min(len(name), maxThrottledName)], host}, time.Now(), func() bool {
		return login.MatchesPassword(candidate.Verifier) && !candidate.IsLocked
	})
	if succeeded {
		return user, nil
	}
	engine.logger.Warn("SQL authentication failed", "user", candidate.Name, "client", address, "is_throttled", delay > 0)
	if delay > 0 {
		return nil, sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s': too many failed logins from this host; retry in %v",
			login.User, delay.Truncate(time.Second)+time.Second)
	}
	return nil, sqlerror.NewError(sqlerror.CodeAccessDenied, "Access denied for user '%s'", login.User)
}
