package simulation

import (
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogEndsARunWhoseClockHasStopped(t *testing.T) {
	if *seedDirectory == "" {
		output, _ := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-seed-directory="+t.TempDir()).CombinedOutput()
		require.Contains(t, string(output), "virtual time has stopped")
		require.Contains(t, string(output), "[sync.Mutex.Lock")
		return
	}
	go (&watchdog{outputDirectory: *seedDirectory}).watchTicks(t.Context())
	synctest.Test(t, func(*testing.T) {
		var mutex sync.Mutex
		mutex.Lock()
		time.AfterFunc(time.Second, mutex.Unlock)
		mutex.Lock()
		defer mutex.Unlock()
	})
}
