// Tern is a three-replica OpenFlow 1.3 controller on etcd and gRPC. README.md describes it.
package main

import (
	"flag"
	"log"
	"os"
	"strings"
	"sync"
	"time"
)

// Controller is one replica. Its mutex guards every field below it, and is never held during I/O.
type Controller struct {
	replica   int
	peers     []string
	inventory *Inventory

	sync.Mutex
	session  *Session // nil while it has no lease
	switches map[uint64]*Switch
	plan     Plan
	heardAt  time.Time // when a planner last confirmed that plan
}

func main() {
	replica := flag.Int("replica", 0, "this replica's number")
	openflow := flag.String("openflow", "", "where to listen for switches")
	listen := flag.String("listen", "", "where to listen for the planner")
	peers := flag.String("peers", "", "every replica's address for the planner, with commas")
	etcd := flag.String("etcd", "", "the address of this replica's member of etcd")
	topology := flag.String("topology", "", "the file with the cabling and the tenants")
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	must(switchBugsOn(os.Getenv("TERN_BUGS")))

	inventory, err := readInventory(*topology)
	must(err)
	controller := &Controller{
		replica:   *replica,
		peers:     strings.Split(*peers, ","),
		inventory: inventory,
		switches:  map[uint64]*Switch{},
	}
	go func() { must(controller.serveSwitches(*openflow)) }()
	go func() { must(controller.servePlanners(*listen)) }()
	for {
		log.Printf("no session: %v", controller.runSession(*etcd))
		time.Sleep(beat)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A Bell wakes one goroutine. Rings that come while it is busy count as one.
type Bell chan struct{}

func newBell() Bell { return make(Bell, 1) }

func (bell Bell) ring() {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (bell Bell) silence() {
	select {
	case <-bell:
	default:
	}
}
