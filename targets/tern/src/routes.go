package main

import (
	"fmt"
	"strings"
)

// A Flow sends the frames for one address out of a port. Without Source, it takes any sender's.
type Flow struct {
	Source      string `json:"from,omitempty"`
	Destination string `json:"to"`
	Port        uint32 `json:"port"`
}

// A Plan has the entries of every switch. A later plan has a higher version, whoever made it.
type Plan struct {
	Version int64             `json:"version"`
	Tables  map[uint64][]Flow `json:"tables,omitempty"`
}

// routes makes a shortest-path tree towards each host. Its own switch lets only its tenant through.
func (c *Controller) routes(s *Session) map[uint64][]Flow {
	isUp := func(end Place) bool {
		return strings.Contains(s.value(portsKey(end.Switch)), fmt.Sprintf(" %d ", end.Port))
	}
	facing := map[uint64][]Place{} // the far ends of each switch's live links
	for _, link := range c.inventory.Links {
		if a, b := (Place{link.A, link.APort}), (Place{link.B, link.BPort}); isUp(a) && isUp(b) {
			facing[link.A], facing[link.B] = append(facing[link.A], b), append(facing[link.B], a)
		}
	}
	tables := map[uint64][]Flow{}
	for _, host := range c.inventory.Hosts {
		place := s.placeOf(host)
		if place == (Place{}) {
			continue
		}
		for _, sender := range c.inventory.Hosts {
			if sender.Tenant == host.Tenant && sender != host {
				tables[place.Switch] = append(tables[place.Switch], Flow{sender.Mac, host.Mac, place.Port})
			}
		}
		isReached := map[uint64]bool{place.Switch: true}
		for queue := []uint64{place.Switch}; len(queue) > 0; queue = queue[1:] {
			for _, end := range facing[queue[0]] {
				if !isReached[end.Switch] {
					isReached[end.Switch], queue = true, append(queue, end.Switch)
					tables[end.Switch] = append(tables[end.Switch], Flow{"", host.Mac, end.Port})
				}
			}
		}
	}
	return tables
}
