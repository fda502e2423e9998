package audit

import (
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A plan holds up to one bit per version of its tables, so both the number of plans and their idle time are bounded.
const (
	maxExportPlans    = 4
	exportPlanTimeout = 30 * time.Second
)

// lazyValue is computed by the first caller of load that succeeds. The others wait for it.
type lazyValue[T any] struct {
	mutex sync.Mutex
	value *T
}

func (lazy *lazyValue[T]) load(compute func() (*T, error)) (*T, error) {
	lazy.mutex.Lock()
	defer lazy.mutex.Unlock()
	if lazy.value == nil {
		value, err := compute()
		if err != nil {
			return nil, err
		}
		lazy.value = value
	}
	return lazy.value, nil
}

type exportKey struct {
	database          string
	height, changesTo proof.Height
	isDisclosed       bool
}

// exportPlan is what the requests for the segments of one database export share.
type exportPlan struct {
	key               exportKey
	export            lazyValue[claim.VerifiedDatabaseExport]
	liveVersionsMutex sync.Mutex
	liveVersions      map[table.ID]*lazyValue[claim.VersionSet]

	// exportPlanCache.mutex guards these.
	userCount   int
	expiryTimer *time.Timer
}

func (plan *exportPlan) getLiveVersions(id table.ID) *lazyValue[claim.VersionSet] {
	plan.liveVersionsMutex.Lock()
	defer plan.liveVersionsMutex.Unlock()
	if plan.liveVersions[id] == nil {
		plan.liveVersions[id] = new(lazyValue[claim.VersionSet])
	}
	return plan.liveVersions[id]
}

// exportPlanCache holds the most recently acquired plans, oldest first.
type exportPlanCache struct {
	mutex sync.Mutex
	plans []*exportPlan
}

func (cache *exportPlanCache) acquirePlan(key exportKey) *exportPlan {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	plan := &exportPlan{key: key, liveVersions: map[table.ID]*lazyValue[claim.VersionSet]{}}
	if index := slices.IndexFunc(cache.plans, func(cached *exportPlan) bool { return cached.key == key }); index >= 0 {
		plan = cache.plans[index]
		cache.plans = slices.Delete(cache.plans, index, index+1)
	} else if len(cache.plans) == maxExportPlans {
		cache.plans[0].stopTimer()
		cache.plans = slices.Delete(cache.plans, 0, 1)
	}
	plan.stopTimer()
	plan.userCount++
	cache.plans = append(cache.plans, plan)
	return plan
}

func (plan *exportPlan) stopTimer() {
	if plan.expiryTimer != nil {
		plan.expiryTimer.Stop()
	}
}

func (cache *exportPlanCache) releasePlan(plan *exportPlan) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if plan.userCount--; plan.userCount > 0 || !slices.Contains(cache.plans, plan) {
		return
	}
	plan.expiryTimer = time.AfterFunc(exportPlanTimeout, func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.plans = slices.DeleteFunc(cache.plans, func(cached *exportPlan) bool { return cached == plan && plan.userCount == 0 })
	})
}
