package execute

import "github.com/vinterhall/vinterdb/internal/txn"

// GetTransaction implements plan.TransactionSource.
func (executor *executor) GetTransaction() *txn.Transaction { return executor.transaction }
