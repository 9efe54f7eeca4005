package main

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/encoding"
)

// The replicas' own gRPC service has one method. Its messages are JSON, so nothing is generated.
type jsonCodec struct{}

func (jsonCodec) Name() string                          { return "json" }
func (jsonCodec) Marshal(from any) ([]byte, error)      { return json.Marshal(from) }
func (jsonCodec) Unmarshal(text []byte, into any) error { return json.Unmarshal(text, into) }

func init() { encoding.RegisterCodec(jsonCodec{}) }

func (c *Controller) servePlanners(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	program := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var plan Plan
		if err := decode(&plan); err != nil {
			return nil, err
		}
		return Plan{Version: c.program(plan)}, nil
	}
	server := grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "tern.Agent",
		HandlerType: (*any)(nil),
		Methods:     []grpc.MethodDesc{{MethodName: "Program", Handler: program}},
	}, c)
	return server.Serve(listener)
}

// program takes a plan, or only its version, and returns the version that this replica then has.
func (c *Controller) program(plan Plan) int64 {
	c.Lock()
	defer c.Unlock()
	isNewer := plan.Version > c.plan.Version
	if plan.Tables != nil && (isNewer || bugs["overtaken-plan"]) {
		c.plan.Tables = plan.Tables
		if isNewer {
			c.plan.Version = plan.Version
		}
		for _, sw := range c.switches {
			sw.workDue.ring()
		}
	}
	if plan.Version == c.plan.Version {
		c.heardAt = time.Now()
	}
	return c.plan.Version
}

// dialAgent returns a function that calls a replica's `program`, and one that hangs up.
func (c *Controller) dialAgent(ctx context.Context, replica int) (func(Plan) (int64, error), func()) {
	if replica == c.replica {
		return func(plan Plan) (int64, error) { return c.program(plan), nil }, func() {}
	}
	redialing := grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: beat, Multiplier: 1, MaxDelay: beat},
		MinConnectTimeout: 2 * callTimeout,
	}
	connection, err := grpc.Dial(c.peers[replica], grpc.WithInsecure(), grpc.WithConnectParams(redialing))
	must(err)
	return func(plan Plan) (int64, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var answer Plan
		err := connection.Invoke(ctx, "/tern.Agent/Program", plan, &answer, grpc.CallContentSubtype("json"))
		return answer.Version, err
	}, func() { connection.Close() }
}
