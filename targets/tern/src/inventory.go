package main

import (
	"encoding/json"
	"fmt"
	"os"
)

// A Place is a port of a switch. The zero Place is nowhere.
type Place struct {
	Switch uint64
	Port   uint32
}

func (place Place) String() string { return fmt.Sprintf("%d:%d", place.Switch, place.Port) }

type Host struct {
	Name, Mac, IP, Tenant string
	Switch                uint64
	Port                  uint32
}

type Link struct {
	A, B  uint64
	APort uint32 `json:"a_port"`
	BPort uint32 `json:"b_port"`
}

// Inventory is the topology file: the cabling, the tenants, and where each host begins.
type Inventory struct {
	Links []Link
	Hosts []Host

	isCabled map[Place]bool
}

func readInventory(path string) (*Inventory, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{isCabled: map[Place]bool{}}
	err = json.Unmarshal(text, inventory)
	for _, link := range inventory.Links {
		inventory.isCabled[Place{link.A, link.APort}] = true
		inventory.isCabled[Place{link.B, link.BPort}] = true
	}
	return inventory, err
}
