package main

import (
	"bytes"
	"fmt"
	"log"
	"net"
	"time"

	"go.etcd.io/etcd/clientv3"
)

// A Switch is one connection to a switch. Only its own goroutine uses the last four fields.
type Switch struct {
	*Connection
	workDue   Bell
	sightings map[Host]uint32 // the ports at which hosts have spoken, under the controller's mutex

	dpid       uint64
	term       int64
	firstPorts string // as they were when this term began
	unanswered map[Host]int
}

func (c *Controller) serveSwitches(address string) error {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var socket net.Conn
		if socket, err = listener.Accept(); err == nil {
			connection := &Connection{Conn: socket, waiting: map[uint32]chan reply{}}
			go c.serve(&Switch{Connection: connection, workDue: newBell(), sightings: map[Host]uint32{}})
		}
	}
	return err
}

func (c *Controller) serve(sw *Switch) {
	defer sw.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		sw.read(func(kind uint8, body []byte) { c.hear(sw, kind, body) })
	}()
	sw.send(ofHello, 0, nil)
	features, err := sw.ask(ofFeaturesRequest, nil)
	if err != nil {
		return
	}
	sw.dpid = big.Uint64(features)
	c.enrol(sw)
	defer c.forget(sw)
	polls := time.NewTicker(time.Second)
	defer polls.Stop()
	for {
		select {
		case <-ended:
			return
		case <-sw.workDue:
			c.work(sw, false)
		case <-polls.C:
			c.work(sw, true)
		}
	}
}

func (c *Controller) enrol(sw *Switch) {
	c.Lock()
	defer c.Unlock()
	if earlier := c.switches[sw.dpid]; earlier != nil {
		earlier.Close()
	}
	c.switches[sw.dpid] = sw
	log.Printf("switch %d has connected", sw.dpid)
}

func (c *Controller) forget(sw *Switch) {
	c.Lock()
	defer c.Unlock()
	if c.switches[sw.dpid] == sw || bugs["twin-connection"] {
		delete(c.switches, sw.dpid)
	}
	log.Printf("switch %d has disconnected", sw.dpid)
}

func (c *Controller) hear(sw *Switch, kind uint8, body []byte) {
	if kind == ofPacketIn {
		port, sender := senderIn(body)
		c.Lock()
		defer c.Unlock()
		for _, host := range c.inventory.Hosts {
			if bytes.Equal(mac(host.Mac), sender) {
				sw.sightings[host] = port
				if c.session != nil && c.session.placeOf(host) != (Place{sw.dpid, port}) {
					sw.workDue.ring()
				}
			}
		}
	} else {
		sw.workDue.ring()
	}
}

// work does a master's round: the role, the ports, the hosts and the table. Whatever fails is done
// again at the next poll.
func (c *Controller) work(sw *Switch, isPoll bool) {
	c.Lock()
	session, sightings, term := c.session, sw.sightings, int64(0)
	sw.sightings = map[Host]uint32{}
	if session != nil && c.switches[sw.dpid] == sw {
		term = session.term(masterKey(sw.dpid))
	}
	c.Unlock()
	if term == 0 {
		if isPoll {
			sw.send(ofEchoRequest, 0, nil)
		}
		return
	}
	if isPoll || term != sw.term {
		if _, err := sw.ask(ofRoleRequest, masterRequest(term)); err != nil {
			return
		}
	}
	reply, err := sw.ask(ofMultipartRequest, portsRequest)
	if err != nil {
		return
	}
	ports := livePorts(reply)
	listing := " " + fmt.Sprint(ports)[1:len(fmt.Sprint(ports))-1] + " "
	if term != sw.term {
		sw.term, sw.firstPorts, sw.unanswered = term, listing, map[Host]int{}
		log.Printf("master of switch %d", sw.dpid)
	}
	c.reportPorts(session, sw, listing)
	c.trackHosts(session, sw, sightings, ports, isPoll)
	c.writeTable(sw)
}

func (c *Controller) reportPorts(s *Session, sw *Switch, listing string) {
	c.Lock()
	stored := s.value(portsKey(sw.dpid))
	c.Unlock()
	if listing != sw.firstPorts {
		sw.firstPorts = ""
	}
	if bugs["quiet-heir"] && stored != "" && listing == sw.firstPorts {
		return
	}
	if listing != stored {
		log.Printf("switch %d has the ports%s", sw.dpid, listing)
		s.fenced(masterKey(sw.dpid), sw.term, clientv3.OpPut(portsKey(sw.dpid), listing))
	}
}

func (c *Controller) writeTable(sw *Switch) {
	reply, err := sw.ask(ofMultipartRequest, flowsRequest)
	c.Lock()
	plan := c.plan
	c.Unlock()
	if err != nil || plan.Tables == nil {
		return
	}
	surplus, changes := cookiesIn(reply), [][]byte{}
	for _, flow := range append([]Flow{arpFlow}, plan.Tables[sw.dpid]...) {
		if !surplus[flow.cookie()] {
			changes = append(changes, addFlow(flow))
		}
		delete(surplus, flow.cookie())
	}
	for cookie := range surplus {
		changes = append(changes, deleteFlow(cookie))
	}
	for _, change := range changes {
		sw.send(ofFlowMod, 0, change)
	}
	if len(changes) > 0 {
		sw.ask(ofBarrierRequest, nil)
	}
}
