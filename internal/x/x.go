// Package x holds the switches of an experiment.
package x

import (
	"os"
	"strings"
)

// On reports whether the variable lists this replica's number.
func On(name string) bool {
	for _, c := range os.Getenv(name) {
		if strings.Contains(strings.Join(os.Args, " "), "replica"+string(c)) {
			return true
		}
	}
	return false
}

var Pool, Micro, Receipt = On("XPOOL"), On("XMICRO"), On("XRECEIPT")
