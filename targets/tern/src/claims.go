package main

import (
	"fmt"
	"time"

	"go.etcd.io/etcd/clientv3"
)

// A replica that no planner has reached for this long leaves its switches to the others.
const outOfTouch = 6 * time.Second

// keepClaims takes the free keys that this replica can serve, and gives up those that it cannot.
func (c *Controller) keepClaims(s *Session) {
	freeSince := map[string]time.Time{}
	for s.ctx.Err() == nil {
		wanted, unwanted := c.reviewClaims(s, freeSince)
		for _, key := range wanted {
			claim := clientv3.OpPut(key, fmt.Sprint(c.replica), clientv3.WithLease(s.lease))
			if _, err := s.fenced(key, 0, claim); err == nil {
				c.Lock()
				s.granted[key] = true
				c.Unlock()
			}
		}
		for key, term := range unwanted {
			s.fenced(key, term, clientv3.OpDelete(key))
		}
		select {
		case <-s.claimsDue:
		case <-time.After(beat):
		}
	}
}

func (c *Controller) reviewClaims(s *Session, freeSince map[string]time.Time) ([]string, map[string]int64) {
	c.Lock()
	defer c.Unlock()
	// A key's turn is how many other replicas are asked to take it before this one.
	turns := map[string]int{plannerKey: c.replica}
	if time.Since(c.heardAt) < outOfTouch {
		for dpid := range c.switches {
			turns[masterKey(dpid)] = (c.replica + int(dpid)*(len(c.peers)-1)) % len(c.peers)
		}
	}
	wanted, unwanted := []string{}, map[string]int64{}
	for key, turn := range turns {
		if s.keys[key] != nil {
			delete(freeSince, key)
			continue
		}
		if freeSince[key].IsZero() {
			freeSince[key] = time.Now()
		}
		if time.Since(freeSince[key]) >= time.Duration(turn)*time.Second {
			wanted = append(wanted, key)
		}
	}
	for key := range s.keys {
		if _, canServe := turns[key]; !canServe && s.term(key) != 0 {
			unwanted[key] = s.term(key)
		}
	}
	return wanted, unwanted
}
