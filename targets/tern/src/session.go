package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"go.etcd.io/etcd/clientv3"
	"go.etcd.io/etcd/mvcc/mvccpb"
)

const (
	beat         = 500 * time.Millisecond
	callTimeout  = time.Second
	leaseSeconds = 3

	plannerKey = "planner" // under its holder's lease
	plansKey   = "plans"   // the revision of each write is the version of a plan
)

func masterKey(dpid uint64) string { return fmt.Sprint("masters/", dpid) }
func portsKey(dpid uint64) string  { return fmt.Sprint("ports/", dpid) }
func hostKey(host Host) string     { return "hosts/" + host.Name }

// A Session is one lease in etcd, with a copy of all its keys. The controller's mutex guards it.
type Session struct {
	ctx    context.Context // ends with the session
	client *clientv3.Client
	lease  clientv3.LeaseID

	keys     map[string]*mvccpb.KeyValue
	revision int64
	granted  map[string]bool // the keys whose claims were answered with yes

	claimsDue, planDue Bell
}

// runSession joins the cluster, and says why it had to leave.
func (c *Controller) runSession(address string) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, end := context.WithCancel(clientv3.WithRequireLeader(context.Background()))
	defer end()
	session := &Session{
		ctx: ctx, client: client, claimsDue: newBell(), planDue: newBell(),
		keys: map[string]*mvccpb.KeyValue{}, granted: map[string]bool{},
	}
	if err := session.open(); err != nil {
		return err
	}
	c.setSession(session)
	log.Print("joined the cluster")
	defer log.Print("left the cluster")
	defer c.setSession(nil)
	go c.follow(session, session.revision+1)
	go c.keepClaims(session)
	go c.keepPlanning(session)
	return c.keepAlive(session)
}

func (c *Controller) setSession(session *Session) {
	c.Lock()
	defer c.Unlock()
	c.session = session
}

func (s *Session) open() error {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	grant, err := s.client.Grant(ctx, leaseSeconds)
	if err != nil {
		return err
	}
	all, err := s.client.Get(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return err
	}
	s.lease, s.revision = grant.ID, all.Header.Revision
	for _, pair := range all.Kvs {
		s.keys[string(pair.Key)] = pair
	}
	return nil
}

// keepAlive renews the lease for as long as a quorum answers and the copy keeps up with it.
func (c *Controller) keepAlive(s *Session) error {
	var storeRevision int64
	for soundAt := time.Now(); time.Since(soundAt) < leaseSeconds*time.Second; time.Sleep(beat) {
		c.Lock()
		hasKeptUp := s.revision >= storeRevision
		c.Unlock()
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		read, err := s.client.Get(ctx, plansKey, clientv3.WithCountOnly())
		if err == nil {
			storeRevision = read.Header.Revision
			_, err = s.client.KeepAliveOnce(ctx, s.lease)
		}
		cancel()
		if err == nil && hasKeptUp {
			soundAt = time.Now()
		}
	}
	return errors.New("etcd has not answered for the length of a lease")
}

func (c *Controller) follow(s *Session, from int64) {
	for s.ctx.Err() == nil {
		for news := range s.client.Watch(s.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(from)) {
			c.Lock()
			for _, event := range news.Events {
				c.apply(s, event)
			}
			from = s.revision + 1
			c.Unlock()
		}
		time.Sleep(beat)
	}
}

func (c *Controller) apply(s *Session, event *clientv3.Event) {
	key := string(event.Kv.Key)
	s.revision, s.keys[key] = event.Kv.ModRevision, event.Kv
	if event.Type == mvccpb.DELETE {
		delete(s.keys, key)
		delete(s.granted, key)
		s.claimsDue.ring()
	}
	switch {
	case strings.HasPrefix(key, "masters/"):
		for dpid, sw := range c.switches {
			if key == masterKey(dpid) {
				sw.workDue.ring()
			}
		}
	case key != plansKey:
		s.planDue.ring()
	}
}

func (s *Session) value(key string) string {
	if pair := s.keys[key]; pair != nil {
		return string(pair.Value)
	}
	return ""
}

// term is the revision at which this session took the key, or 0 if it does not hold it.
func (s *Session) term(key string) int64 {
	pair := s.keys[key]
	if pair == nil || clientv3.LeaseID(pair.Lease) != s.lease {
		return 0
	}
	if bugs["ambiguous-claim"] && key != plannerKey && !s.granted[key] {
		return 0
	}
	return pair.CreateRevision
}

func (s *Session) placeOf(host Host) Place {
	place := Place{host.Switch, host.Port}
	fmt.Sscanf(s.value(hostKey(host)), "%d:%d", &place.Switch, &place.Port)
	return place
}

// fenced carries the operation out if the key still has this term, and returns its revision.
func (s *Session) fenced(key string, term int64, operation clientv3.Op) (int64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	sameTerm := clientv3.Compare(clientv3.CreateRevision(key), "=", term)
	answer, err := s.client.Txn(ctx).If(sameTerm).Then(operation).Commit()
	if err != nil {
		return 0, err
	}
	if !answer.Succeeded {
		return 0, fmt.Errorf("%s has changed hands", key)
	}
	return answer.Header.Revision, nil
}
