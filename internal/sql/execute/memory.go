package execute

import "sync"

// memoryPool is the memory of one run. The statement is charged for its peak.
type memoryPool struct {
	mutex      sync.Mutex
	size, peak int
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

func (pool *memoryPool) shrink(size int) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.size -= size
}

// memoryAccount is the estimated memory of one operator. It takes memory from its pool in steps. Without a pool it only counts.
type memoryAccount struct {
	pool          *memoryPool
	size, granted int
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
	return err
}

func (account *memoryAccount) release() {
	if account.granted > 0 {
		account.pool.shrink(account.granted)
	}
	account.size, account.granted = 0, 0
}

// swapExpressionAccount makes account pay for what expressions reserve, and returns the one that did.
func (executor *executor) swapExpressionAccount(account *memoryAccount) (previous *memoryAccount) {
	previous, executor.expressionAccount = executor.expressionAccount, account
	return previous
}
