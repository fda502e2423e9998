//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFromPageCache does nothing without Linux.
func EvictFromPageCache(vfs.FS, string) {}
