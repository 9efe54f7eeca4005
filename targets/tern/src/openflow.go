package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"net"
)

// The few messages of OpenFlow 1.3 that Tern uses.
const (
	ofHello            = 0
	ofError            = 1
	ofEchoRequest      = 2
	ofEchoReply        = 3
	ofFeaturesRequest  = 5
	ofPacketIn         = 10
	ofPortStatus       = 12
	ofPacketOut        = 13
	ofFlowMod          = 14
	ofMultipartRequest = 18
	ofMultipartReply   = 19
	ofBarrierRequest   = 20
	ofRoleRequest      = 24

	anything     = uint32(0xffffffff) // any port or group, or no buffer
	toController = uint32(0xfffffffd)
	typeARP      = uint16(0x806)
)

var big = binary.BigEndian

// pack joins numbers and bytes, in network order.
func pack(fields ...any) []byte {
	var buffer bytes.Buffer
	for _, field := range fields {
		must(binary.Write(&buffer, big, field))
	}
	return buffer.Bytes()
}

func mac(text string) []byte {
	address, err := net.ParseMAC(text)
	must(err)
	return address
}

func field(number uint8, value []byte) []byte {
	return pack(uint16(0x8000), number<<1, uint8(len(value)), value)
}

func match(fields []byte) []byte {
	return pack(uint16(1), uint16(4+len(fields)), fields, make([]byte, -(4+len(fields))&7))
}

func output(port uint32) []byte {
	return pack(uint16(0), uint16(16), port, uint16(0xffff), [6]byte{})
}

// cookie names an entry by all that it does, so that a table can be compared by cookies alone.
func (flow Flow) cookie() uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, flow)
	return hash.Sum64() >> 1
}

// The entry that sends every ARP frame to the controller.
var arpFlow = Flow{Port: toController}

func addFlow(flow Flow) []byte {
	priority, fields := uint16(30), field(5, pack(typeARP))
	if flow != arpFlow {
		priority, fields = 10, field(3, mac(flow.Destination))
	}
	if flow.Source != "" {
		priority, fields = 20, append(fields, field(4, mac(flow.Source))...)
	}
	return pack(flow.cookie(), uint64(0), [6]byte{}, priority, anything, anything, anything, uint32(0),
		match(fields), uint16(4), uint16(24), uint32(0), output(flow.Port))
}

func deleteFlow(cookie uint64) []byte {
	return pack(cookie, ^uint64(0), uint8(0), uint8(3), [6]byte{}, anything, anything, anything, uint32(0), match(nil))
}

func masterRequest(generation int64) []byte { return pack(uint32(2), uint32(0), generation) }

var (
	portsRequest = pack(uint16(13), [6]byte{})
	flowsRequest = pack(uint16(1), [6]byte{}, uint8(0), [3]byte{}, anything, anything, [20]byte{}, match(nil))
)

func livePorts(reply []byte) (ports []uint32) {
	for ; len(reply) >= 64; reply = reply[64:] {
		if port := big.Uint32(reply); port < 0xffffff00 && big.Uint32(reply[36:])&1 == 0 {
			ports = append(ports, port)
		}
	}
	return ports
}

func cookiesIn(reply []byte) map[uint64]bool {
	cookies := map[uint64]bool{}
	for ; len(reply) > 0; reply = reply[big.Uint16(reply):] {
		cookies[big.Uint64(reply[24:])] = true
	}
	return cookies
}

// senderIn gives the port and the sender's address of a packet-in, whose match begins with the port.
func senderIn(packetIn []byte) (uint32, []byte) {
	frame := packetIn[16+(int(big.Uint16(packetIn[18:]))+7)&^7+2:]
	return big.Uint32(packetIn[24:]), frame[6:12]
}

// probe is a packet-out with an ARP request, which the host answers if it is on one of these ports.
func probe(host Host, ports []uint32) []byte {
	var actions []byte
	for _, port := range ports {
		actions = append(actions, output(port)...)
	}
	own := mac("02:00:00:ff:ff:fe")
	return pack(anything, toController, uint16(len(actions)), [6]byte{}, actions,
		mac(host.Mac), own, typeARP, uint16(1), uint16(0x800), uint8(6), uint8(4), uint16(1),
		own, [4]byte{}, [6]byte{}, []byte(net.ParseIP(host.IP).To4()))
}
