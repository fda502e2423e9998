//go:build !linux

package main

import "errors"

func evictFile(string, int64) error { return errors.New("--evict-page-cache requires Linux") }
