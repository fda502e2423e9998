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

// IsIdle reports whether Run has done all that it can do before its source returns.
func (replayer *Replayer) IsIdle() bool {
	stages := replayer.pipeline.Load()
	stages.mutex.Lock()
	defer stages.mutex.Unlock()
	next := stages.getBatch(&stages.executing)
	return stages.executing.isRunning && stages.executing.height >= stages.reading.height ||
		!stages.executing.isRunning && !stages.canExecute() && stages.committing.height >= min(stages.executing.height, stages.reading.height) && (next == nil || next.prepared != nil)
}

// DropDerivedRows makes the executor derive everything itself.
func (prepared *Prepared) DropDerivedRows() {
	for _, submission := range prepared.submissions {
		for i := range submission.bodies { // A copy of a body would read firstTask, which a speculating worker writes.
			clear(submission.bodies[i].derivedRows)
		}
	}
}

// WaitForRows returns once the preparation has ended in the background too.
func (prepared *Prepared) WaitForRows() {
	if prepared.rowsLoaded != nil {
		<-prepared.rowsLoaded
	}
}
