package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// remotePeers is the source of the routes of all nodes whose party has no link of its own.
const remotePeers = "*"

// validatePartyLinks checks each link, and that topology has its party.
func validatePartyLinks(links map[string]Link, topology Topology) error {
	plans := topology.planNodes()
	for _, party := range slices.Sorted(maps.Keys(links)) {
		if party == "" || !slices.ContainsFunc(plans, func(plan nodePlan) bool { return plan.partyName == party }) {
			return fmt.Errorf("link of party=%q, expected party1 to party%d", party, topology.PartyCount)
		} else if err := links[party].validate(); err != nil {
			return fmt.Errorf("link of %s: %w", party, err)
		}
	}
	return nil
}

// startProxies returns, by node name, the addresses at which that node dials its proxied peers.
func (c *Cluster) startProxies(plans []nodePlan) (map[string]map[string]string, error) {
	nodesByParty := map[string][]string{}
	peerAddresses := map[string]map[string]string{}
	for _, plan := range plans {
		nodesByParty[plan.partyName] = append(nodesByParty[plan.partyName], plan.Name)
		peerAddresses[plan.Name] = map[string]string{}
	}
	for party, link := range c.options.PartyLinks {
		link.DipDuration = 0 // Start sets the link again once the network is ready.
		c.proxies.SetLink(nodesByParty[party], link)
	}
	if c.options.UseProxies {
		c.Network = c.proxies
	}
	addresses, sparePort := map[route]string{}, c.Topology.BasePort+c.Topology.CountPorts()
	for _, target := range plans {
		for _, source := range plans {
			_, hasSourceLink := c.options.PartyLinks[source.partyName]
			_, hasTargetLink := c.options.PartyLinks[target.partyName]
			isRemote := source.Party != target.Party
			// Without partitions, nodes with the same conditions share a proxy, within the port range.
			proxied, listenAddress := route{remotePeers, target.Name}, target.proxyAddress
			switch {
			case c.options.UseProxies && source.ID != target.ID:
				proxied.source, listenAddress = source.Name, "127.0.0.1:0"
			case !isRemote || c.options.RoundTrip == 0 && !hasSourceLink && !hasTargetLink:
				continue
			case hasSourceLink:
				proxied.source, listenAddress = nodesByParty[source.partyName][0], fmt.Sprint("127.0.0.1:", sparePort)
				if sparePort >= c.Topology.BasePort+PortRangeSize {
					// Linux routes all of 127.0.0.0/8 to the loopback interface.
					listenAddress = strings.Replace(target.proxyAddress, "127.0.0.1", fmt.Sprintf("127.1.%d.%d", source.Party/256, source.Party%256), 1)
				} else if addresses[proxied] == "" {
					sparePort++
				}
			}
			if addresses[proxied] == "" {
				var roundTrip time.Duration
				if isRemote {
					roundTrip = c.options.RoundTrip
				}
				c.proxies.SetRoundTrip([]string{proxied.source}, []string{target.Name}, roundTrip)
				address, err := c.proxies.addProxy(proxied, listenAddress, target.Address)
				if err != nil {
					return nil, err
				}
				addresses[proxied] = address
			}
			peerAddresses[source.Name][target.Name] = addresses[proxied]
		}
	}
	return peerAddresses, nil
}

// SetPartyLink changes the link of a party in Options.PartyLinks or, with Options.UseProxies, of any. Its dips count from now.
func (c *Cluster) SetPartyLink(party string, link Link) {
	c.proxies.SetLink(ListNames(c.ListPartyNodes(party)), link)
}
