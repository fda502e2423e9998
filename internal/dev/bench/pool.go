package bench

import "sync"

const (
	poolCapacity = 8192
	// raceShare of the IDs that are taken from a pool also go to the next client that takes one.
	raceShare = 0.01
)

// stage is the step that a trade waits for. Each stage has a pool of recent row IDs.
type stage int

const (
	awaitingOffers     stage = iota // ask IDs
	awaitingAcceptance              // offer IDs
	awaitingShipment                // contract IDs
	awaitingSettlement              // contract IDs
	inTransit                       // shipment IDs
	stageCount
)

// recentPool is a bounded set of recent row IDs. It is safe for concurrent use. Its methods
// return the ID 0 if it is empty.
type recentPool struct {
	mutex       sync.Mutex
	ids         []int64
	contestedID int64
}

// addID replaces a random ID if the pool is full.
func (p *recentPool) addID(g *generator, id int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.ids) < poolCapacity {
		p.ids = append(p.ids, id)
	} else {
		p.ids[g.random.IntN(poolCapacity)] = id
	}
}

func (p *recentPool) peekID(g *generator) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.ids) == 0 {
		return 0
	}
	return p.ids[g.random.IntN(len(p.ids))]
}

func (p *recentPool) takeID(g *generator) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if id := p.contestedID; id != 0 || len(p.ids) == 0 {
		p.contestedID = 0
		return id
	}
	index, last := g.random.IntN(len(p.ids)), len(p.ids)-1
	id := p.ids[index]
	p.ids[index] = p.ids[last]
	p.ids = p.ids[:last]
	if g.drawBool(raceShare) {
		p.contestedID = id
	}
	return id
}
