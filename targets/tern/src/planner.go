package main

import (
	"context"
	"log"
	"time"

	"go.etcd.io/etcd/clientv3"
)

const (
	// Both ends of a link report it, so the planner waits a moment for the second.
	gatherFor   = 50 * time.Millisecond
	triesToPush = 3
	// A new planner plans once more when the switches have all had time to find a master.
	lookAgainAfter = 4 * time.Second
)

// keepPlanning makes a plan after each change, for as long as this replica is the planner.
func (c *Controller) keepPlanning(s *Session) {
	var outboxes []chan Plan
	for {
		select {
		case <-s.planDue:
		case <-s.ctx.Done():
			return
		}
		time.Sleep(gatherFor)
		s.planDue.silence()
		c.Lock()
		term, tables := s.term(plannerKey), c.routes(s)
		c.Unlock()
		if term == 0 {
			continue
		}
		version, err := s.fenced(plannerKey, term, clientv3.OpPut(plansKey, ""))
		if err != nil {
			s.planDue.ring()
			continue
		}
		if bugs["lost-wakeup"] {
			s.planDue.silence()
		}
		if outboxes == nil {
			log.Print("became the planner")
			time.AfterFunc(lookAgainAfter, s.planDue.ring)
			for replica := range c.peers {
				outboxes = append(outboxes, make(chan Plan))
				go c.keepTelling(s.ctx, replica, outboxes[replica])
			}
		}
		log.Printf("made plan %d", version)
		for _, outbox := range outboxes {
			select {
			case outbox <- Plan{version, tables}:
			case <-s.ctx.Done():
			}
		}
	}
}

// keepTelling pushes each plan to one replica, and between plans tells it that nothing has changed.
// No call waits for an earlier one, so a slow replica gets the latest plan as soon as it can.
func (c *Controller) keepTelling(ctx context.Context, replica int, outbox chan Plan) {
	program, hangUp := c.dialAgent(ctx, replica)
	defer hangUp()
	push := func(plan Plan, tries int) {
		for ; tries > 0 && ctx.Err() == nil; tries-- {
			if _, err := program(plan); err == nil {
				return
			}
			time.Sleep(beat)
		}
	}
	var latest Plan
	for {
		select {
		case <-ctx.Done():
			return
		case latest = <-outbox:
			go push(latest, triesToPush)
		case <-time.After(2 * beat):
			go func(plan Plan) {
				if has, err := program(Plan{Version: plan.Version}); err == nil && has < plan.Version {
					push(plan, 1)
				}
			}(latest)
		}
	}
}
