package replay

// SpeculateAllWrites runs the task of each write of prepared on the calling goroutine.
func (replayer *Replayer) SpeculateAllWrites(prepared *Prepared) {
	replayer.speculator.mutex.Lock()
	list := listWriteTasks(prepared)
	replayer.speculator.mutex.Unlock()
	worker := &executor{workerCount: 1, gaps: replayer.executor.gaps.copyReadOnly()}
	for i := range list.tasks {
		worker.runTask(replayer.store, list, &list.tasks[i], maxTaskWork)
	}
}

// DropDerivedRows makes the executor derive everything itself.
func (prepared *Prepared) DropDerivedRows() {
	for _, submission := range prepared.submissions {
		for i := range submission.bodies { // A copy of a body would read firstTask, which a speculating worker writes.
			clear(submission.bodies[i].derivedRows)
		}
	}
}
