package execute

import "sync"

const (
	// An operator spills once the run has its percentage of Environment.SpillSize, and it has 1/spillSizeDivisor of that size itself.
	// A hash table stays longer, because its lookups slow down the most.
	defaultSpillPercent, hashSpillPercent = 100, 150
	spillSizeDivisor                      = 8
	// minForcedSpillSize is the size from which an operator spills if it gets no more memory.
	minForcedSpillSize = 256 << 10
)

// memoryPool is the memory of one run. The statement is charged for its peak.
type memoryPool struct {
	mutex                 sync.Mutex
	size, peak, spillSize int
	// reserve is nil if there is no limit.
	reserve func(size int) error
}

// grow changes nothing if it fails.
func (pool *memoryPool) grow(size int) error {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if growth := pool.size + size - pool.peak; growth > 0 && pool.reserve != nil {
		if err := pool.reserve(growth); err != nil {
			return err
		}
		pool.peak += growth
	}
	pool.size += size
	return nil
}

func (pool *memoryPool) getSize() int {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.size
}

func (pool *memoryPool) shrink(size int) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.size -= size
}

// memoryAccount is the estimated memory of one operator. It takes memory from its pool in steps. Without a pool it only counts.
type memoryAccount struct {
	pool          *memoryPool
	size, granted int
	// spillPercent is 0 unless the operator checks mustSpill after each row.
	spillPercent int
	mustSpill    bool
}

func (executor *executor) newSpillingAccount() *memoryAccount {
	return &memoryAccount{pool: &executor.shared.memory, spillPercent: defaultSpillPercent}
}

func (executor *executor) newAccount() *memoryAccount {
	return &memoryAccount{pool: &executor.shared.memory}
}

func (account *memoryAccount) charge(size int) error {
	account.size += size
	if account.size <= account.granted || account.pool == nil {
		return nil
	}
	return account.requestGrant()
}

func (account *memoryAccount) requestGrant() error {
	const minStep, maxStep = 1 << 10, 256 << 10
	growth := account.size - account.granted + min(max(account.size/8, minStep), maxStep)
	err := account.pool.grow(growth)
	if err == nil {
		account.granted += growth
	}
	switch spillSize := account.pool.spillSize; {
	case spillSize == 0 || account.spillPercent == 0:
	case err == nil:
		account.mustSpill = account.size >= spillSize/spillSizeDivisor && 100*account.pool.getSize() > account.spillPercent*spillSize
	case account.granted >= minForcedSpillSize && account.size <= account.granted/4*5: // The operator finishes its row.
		account.mustSpill, err = true, nil
	}
	return err
}

func (account *memoryAccount) release() {
	if account.granted > 0 {
		account.pool.shrink(account.granted)
	}
	account.size, account.granted, account.mustSpill = 0, 0, false
}

// swapExpressionAccount makes account pay for what expressions reserve, and returns the one that did.
func (executor *executor) swapExpressionAccount(account *memoryAccount) (previous *memoryAccount) {
	previous, executor.expressionAccount = executor.expressionAccount, account
	return previous
}
