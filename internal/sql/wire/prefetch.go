package wire

import (
	"crypto/tls"
	"reflect"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

// tlsMemory is what crypto/tls reads for each record: the connection, its input buffer, and two objects for the cipher of each direction.
// These are separate allocations, which have left the CPU's caches by the time of a connection's next command.
type tlsMemory [6]cpucache.Region

// findTLSMemory requires a completed handshake. It reads only the addresses in private fields, and omits those that it does not find.
func findTLSMemory(stream *tls.Conn) (memory tlsMemory) {
	const typicalRecordSize = 256
	root := reflect.ValueOf(stream)
	regions := append(memory[:0], cpucache.NewRegion(stream))
	if input := findField(findField(root, "rawInput"), "buf"); input.Kind() == reflect.Slice {
		regions = append(regions, cpucache.NewRegionAt(input.UnsafePointer(), uintptr(min(input.Cap(), typicalRecordSize))))
	}
	for _, direction := range []string{"in", "out"} {
		outer := findField(findField(root, direction), "cipher")
		for _, cipher := range []reflect.Value{outer, findField(outer, "aead")} {
			if cipher.Kind() == reflect.Pointer {
				regions = append(regions, cpucache.NewRegionAt(cipher.UnsafePointer(), cipher.Type().Elem().Size()))
			}
		}
	}
	return memory
}

// findField returns the dynamic value of a field of a struct or of a pointer to one, or else the zero Value.
func findField(parent reflect.Value, name string) (field reflect.Value) {
	if parent = reflect.Indirect(parent); parent.Kind() == reflect.Struct {
		field = parent.FieldByName(name)
	}
	if field.Kind() == reflect.Interface {
		return field.Elem()
	}
	return field
}

// prefetchMemory overlaps the cache misses of a connection that has been waiting.
func (conn *Conn) prefetchMemory() {
	cpucache.PrefetchValue(conn)
	for _, region := range &conn.tlsMemory {
		region.Prefetch()
	}
	conn.SessionMemory.Prefetch()
}

// commandParker implements notify.Parker without adding to the methods that sessions see.
type commandParker Conn

func (parker *commandParker) Park() {
	parker.socket.Park()
	cpucache.PrefetchStack()
	(*Conn)(parker).prefetchMemory()
}

func (parker *commandParker) Unpark() { parker.socket.Unpark() }
