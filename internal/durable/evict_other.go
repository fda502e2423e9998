//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictCachedPages does nothing on this operating system.
func EvictCachedPages(vfs.FS, string, int64) error { return nil }
