package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

// builds maps an output path to the func() error that builds it once per test process.
var builds sync.Map

// FindModuleRoot returns the directory of go.mod.
func FindModuleRoot(t testing.TB) string {
	t.Helper()
	directory, err := os.Getwd()
	require.NoError(t, err)
	for {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
		require.NotEqual(t, directory, filepath.Dir(directory), "no go.mod above the working directory")
		directory = filepath.Dir(directory)
	}
}

// BuildBinary builds a main package, such as "cmd/vinterdb", and returns the executable's path.
// Executables stay under bin/test, where `go build` relinks them only after a source change.
// If VINTERDB_TEST_BINARIES names a directory, its executables are used instead, so that a compiled
// test can run on a machine without the source.
func BuildBinary(t testing.TB, packageDirectory string, buildTags ...string) string {
	t.Helper()
	if directory := os.Getenv("VINTERDB_TEST_BINARIES"); directory != "" {
		return filepath.Join(directory, filepath.Base(packageDirectory))
	}
	root := FindModuleRoot(t)
	tags := strings.Join(buildTags, ",")
	outputDirectory := filepath.Join(root, "bin", "test", tags)
	if usesRaceDetector() {
		outputDirectory = filepath.Join(outputDirectory, "race")
	}
	outputPath := filepath.Join(outputDirectory, filepath.Base(packageDirectory))
	build, _ := builds.LoadOrStore(outputPath, sync.OnceValue(func() error {
		return errors.Join(registerSourcesWithTestCache(root), runGoBuild(root, packageDirectory, tags, outputPath))
	}))
	require.NoError(t, build.(func() error)())
	return outputPath
}

// registerSourcesWithTestCache makes `go test` discard a cached result when the server's code
// changes. It tracks the directories that a test lists, but not what a child process compiles.
func registerSourcesWithTestCache(root string) error {
	var problems []error
	for _, directory := range []string{"cmd", "internal", "proof", "examples/trade"} {
		problems = append(problems, filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return errors.Join(problems...)
}

// usesRaceDetector reports whether the test was built with -race. Its nodes then are too.
func usesRaceDetector() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func runGoBuild(root, packageDirectory, tags, outputPath string) error {
	if err := os.MkdirAll(filepath.Dir(outputPath), 0o755); err != nil {
		return err
	}
	// The lock makes concurrent test processes wait for one build instead of repeating it.
	lock, err := os.Create(outputPath + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-tags", tags, "-o", outputPath, "./"+packageDirectory)
	command.Dir, command.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if usesRaceDetector() {
		command.Args, command.Env = slices.Insert(command.Args, 2, "-race"), append(command.Env, "CGO_ENABLED=1")
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

// CommandResult is the result of a command that ran to its end.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a command for "vinterdb" or "vinterdb-audit" that is killed when the test ends.
func NewCommand(t testing.TB, binaryName string, arguments ...string) *exec.Cmd {
	t.Helper()
	binary := BuildBinary(t, "cmd/"+binaryName)
	ctx, cancel := context.WithTimeout(t.Context(), 5*Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binary, arguments...)
	command.SysProcAttr = cluster.NewChildAttributes()
	return command
}

// RunCommand runs "vinterdb" or "vinterdb-audit" without input.
func RunCommand(t testing.TB, binaryName string, arguments ...string) CommandResult {
	t.Helper()
	command := NewCommand(t, binaryName, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return CommandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// RunSuccessfully is RunCommand for a command that must exit with 0. It returns the trimmed standard output.
func RunSuccessfully(t testing.TB, binaryName string, arguments ...string) string {
	t.Helper()
	result := RunCommand(t, binaryName, arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
	return strings.TrimSpace(result.Stdout)
}
