package cluster

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

func (options *Options) checkStorage() error {
	switch {
	case options.MaxLocalMiB != 0 && (options.MaxLocalMiB < nodeconfig.MinLocalMiB || options.ArchiveURL == ""):
		return fmt.Errorf("max-local-mib=%d must be at least %d, and needs archive-url", options.MaxLocalMiB, nodeconfig.MinLocalMiB)
	case options.ArchiveURL != "":
		return archive.CheckURL(options.ArchiveURL)
	}
	return nil
}

// configureStorage requires that checkStorage has succeeded.
func (options *Options) configureStorage(plan nodePlan, storage *nodeconfig.StorageConfig) {
	if location, err := url.Parse(options.ArchiveURL); err == nil && options.ArchiveURL != "" {
		storage.ArchiveURL = location.JoinPath(cmp.Or(plan.partyName, plan.Name)).String()
	}
	if plan.Role != proof.RoleLog {
		storage.MaxLocalMiB = cmp.Or(options.MaxLocalMiB, storage.MaxLocalMiB)
	}
}

// scaleBases leaves room for several bases within the local limit.
func (options *Options) scaleBases(limits *proof.Limits) {
	const basesPerLimit = 10
	if options.MaxLocalMiB > 0 {
		limits.BaseMiB = int(min(int64(limits.BaseMiB), options.MaxLocalMiB/basesPerLimit))
	}
}
