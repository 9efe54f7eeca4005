package main

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// A switch that has sent nothing for this long, though it is asked each second, is taken to be gone.
const silentFor = 4 * time.Second

// A Connection matches a switch's replies with the requests that wait for them.
type Connection struct {
	net.Conn

	sync.Mutex
	lastID  uint32
	waiting map[uint32]chan reply // nil once the connection has ended
}

type reply struct {
	kind uint8
	body []byte
}

func (c *Connection) send(kind uint8, id uint32, body []byte) {
	c.SetWriteDeadline(time.Now().Add(silentFor))
	if _, err := c.Write(pack(uint8(4), kind, uint16(8+len(body)), id, body)); err != nil {
		c.Close()
	}
}

// ask sends a request, and returns the body of its reply.
func (c *Connection) ask(kind uint8, body []byte) ([]byte, error) {
	answer := make(chan reply, 1)
	c.Lock()
	if c.waiting == nil {
		c.Unlock()
		return nil, net.ErrClosed
	}
	c.lastID++
	id := c.lastID
	c.waiting[id] = answer
	c.Unlock()
	defer func() {
		c.Lock()
		defer c.Unlock()
		delete(c.waiting, id)
		if bugs["closed-channel"] && kind == ofBarrierRequest {
			close(answer)
		}
	}()
	c.send(kind, id, body)
	select {
	case got, isOpen := <-answer:
		if !isOpen || got.kind == ofError {
			return nil, errors.New("the switch is gone, or has refused a request")
		}
		return got.body, nil
	case <-time.After(callTimeout):
		return nil, errors.New("the switch has not answered")
	}
}

// read passes on replies, and gives all else to `hear`, until the connection ends.
func (c *Connection) read(hear func(kind uint8, body []byte)) {
	defer c.end()
	parts := map[uint32][]byte{}
	for {
		c.SetReadDeadline(time.Now().Add(silentFor))
		header := make([]byte, 8)
		if _, err := io.ReadFull(c, header); err != nil {
			return
		}
		kind, id, body := header[1], big.Uint32(header[4:]), make([]byte, big.Uint16(header[2:])-8)
		if _, err := io.ReadFull(c, body); err != nil {
			return
		}
		switch kind {
		case ofEchoRequest:
			c.send(ofEchoReply, id, body)
		case ofHello, ofPacketIn, ofPortStatus:
			hear(kind, body)
		case ofMultipartReply:
			if parts[id] = append(parts[id], body[8:]...); body[3]&1 == 0 {
				c.answer(id, reply{kind, parts[id]})
				delete(parts, id)
			}
		default:
			c.answer(id, reply{kind, body})
		}
	}
}

func (c *Connection) answer(id uint32, got reply) {
	c.Lock()
	defer c.Unlock()
	if answer := c.waiting[id]; answer != nil {
		answer <- got
		delete(c.waiting, id)
	}
}

func (c *Connection) end() {
	c.Close()
	c.Lock()
	defer c.Unlock()
	for _, answer := range c.waiting {
		close(answer)
	}
	c.waiting = nil
}
