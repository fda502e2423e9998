package output

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const progressInterval = time.Second

// Progress prints at most one progress line per second, and none for work that takes less.
// It is safe for concurrent use.
type Progress struct {
	writer   io.Writer
	mutex    sync.Mutex
	lastTime time.Time
}

// NewProgress returns a Progress that writes to writer, normally standard error.
func NewProgress(writer io.Writer) *Progress {
	return &Progress{writer: writer, lastTime: time.Now()}
}

// Printf prints one line, unless the previous one is less than a second old.
func (p *Progress) Printf(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.lastTime) < progressInterval {
		return
	}
	p.lastTime = time.Now()
	fmt.Fprintf(p.writer, format+"\n", arguments...)
}

// PrintResult prints one line, however recent the previous one is.
func (p *Progress) PrintResult(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintf(p.writer, format+"\n", arguments...)
}
