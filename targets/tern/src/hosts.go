package main

import (
	"log"

	"go.etcd.io/etcd/clientv3"
)

// A host that has left so many probes unanswered is searched for on every switch.
const mostUnanswered = 3

// trackHosts stores where hosts have spoken. At a poll, it probes those that should be at this
// switch, and searches its edge ports for those that are lost.
func (c *Controller) trackHosts(s *Session, sw *Switch, sightings map[Host]uint32, ports []uint32, isPoll bool) {
	var edge []uint32
	for _, port := range ports {
		if !c.inventory.isCabled[Place{sw.dpid, port}] {
			edge = append(edge, port)
		}
	}
	for _, host := range c.inventory.Hosts {
		c.Lock()
		stored := s.placeOf(host)
		isLost := s.keys[masterKey(stored.Switch)] == nil
		c.Unlock()
		place := stored
		if port, hasSpoken := sightings[host]; hasSpoken && !c.inventory.isCabled[Place{sw.dpid, port}] {
			place, sw.unanswered[host] = Place{sw.dpid, port}, 0
		} else if place.Switch == sw.dpid && sw.unanswered[host] >= mostUnanswered {
			place, sw.unanswered[host] = Place{}, 0
		}
		if place != stored {
			log.Printf("host %s is at %s", host.Name, place)
			s.fenced(masterKey(sw.dpid), sw.term, clientv3.OpPut(hostKey(host), place.String()))
		}
		if isPoll && place.Switch == sw.dpid {
			sw.unanswered[host]++
			sw.send(ofPacketOut, 0, probe(host, []uint32{place.Port}))
		} else if isPoll && isLost && len(edge) > 0 {
			sw.send(ofPacketOut, 0, probe(host, edge))
		}
	}
}
