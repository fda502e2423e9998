#!/usr/bin/env bash
# Runs `go test ./test/simulation ARGUMENTS` so that a seed repeats exactly.
#
# The Go runtime draws the order of select cases, map iteration and simultaneous timers from a source that no program
# can seed, and preempts goroutines by real time. This script builds the test with edited copies of a few runtime files.
# It changes no file of the toolchain, which must be outside the module cache.
set -euo pipefail
cd "$(dirname "$0")/.."

runtime_directory=$(go env GOROOT)/src/runtime
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT

# edit_runtime_file FILE PATTERN REPLACEMENT
edit_runtime_file() {
  local copy=$overlay_directory/$1
  [ -f "$copy" ] || cat "$runtime_directory/$1" >"$copy"
  if ! grep -q "$2" "$copy"; then
    echo "runtime/$1 of $(go env GOVERSION) has no match for '$2'; adapt $0" >&2
    exit 1
  fi
  sed "s/$2/$3/" "$copy" >"$copy.edited"
  mv "$copy.edited" "$copy"
}

# The simulation's goroutines draw from one counter, and all others from a second one.
edit_runtime_file rand.go 'globalRand.state.Init(\*seed)' 'globalRand.state.Init([32]byte{})'
edit_runtime_file rand.go '^func rand() uint64 {' '& return drawFromCounter() }; func originalRand() uint64 {'
cat >>"$overlay_directory/rand.go" <<'EOF'

var simulationCounter, otherCounter uint64

//go:nosplit
func drawFromCounter() uint64 {
	counter := &otherCounter
	if getg().bubble != nil {
		counter = &simulationCounter
	}
	*counter += 0xa0761d6478bd642f
	high, low := math.Mul64(*counter, *counter^0xe7037ed1a0b428db)
	return high ^ low
}
EOF
edit_runtime_file select.go 'cheaprandn(' 'randn('
edit_runtime_file time.go 'cheaprand()' 'rand32()'

# Addresses differ between runs, so a pointer is hashed as the number of pointers that were hashed before it.
edit_runtime_file alg.go '^func alginit() {' '& for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }; if true { return }'
edit_runtime_file hash64.go '^func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {' '& p = findPointerNumber(p)'
edit_runtime_file mgc.go '^func GC() {' '& defer forgetFreedPointers()'
cat >>"$overlay_directory/hash64.go" <<'EOF'

type numberedPointer struct{ address, number uintptr }

var (
	numberedPointers, oldNumberedPointers [1 << 18]numberedPointer
	lastPointerNumber                     uintptr
)

func findPointerSlot(address uintptr) *numberedPointer {
	for index := address * 0x9e3779b97f4a7c15 >> 46; ; index = (index + 1) % uintptr(len(numberedPointers)) {
		if slot := &numberedPointers[index]; slot.address == address || slot.address == 0 {
			return slot
		}
	}
}

func findPointerNumber(key unsafe.Pointer) unsafe.Pointer {
	if spanOfHeap(r8(key)) == nil {
		return key
	}
	slot := findPointerSlot(r8(key))
	if slot.address == 0 {
		lastPointerNumber++
		*slot = numberedPointer{r8(key), lastPointerNumber}
	}
	return unsafe.Pointer(&slot.number)
}

func forgetFreedPointers() {
	oldNumberedPointers = numberedPointers
	clear(numberedPointers[:])
	for _, old := range oldNumberedPointers[:] {
		if span := spanOfHeap(old.address); span != nil && !span.isFree(span.objIndex(old.address)) {
			*findPointerSlot(old.address) = old
		}
	}
}
EOF

# Nothing preempts a goroutine, and the goroutines outside the simulation do not change the order of those inside.
edit_runtime_file proc.go '^func retake(now int64) uint32 {' '& if true { return 0 }'
edit_runtime_file proc.go 'pp.schedtick%61 == 0' 'false'
edit_runtime_file proc.go '^func runqput(pp \*p, gp \*g, next bool) {' '& next = next \&\& gp.bubble != nil'

replacements=$(for path in "$overlay_directory"/*.go; do printf '"%s/%s": "%s",' "$runtime_directory" "${path##*/}" "$path"; done)
echo "{\"Replace\": {${replacements%,}}}" >"$overlay_directory/overlay.json"
go test -trimpath -overlay "$overlay_directory/overlay.json" -tags vinterdb_deterministic -count 1 -timeout 0 ./test/simulation "$@"
