// Checks what only the Go client has. test_languages.py runs it, with the race detector.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	tandemkv "tandemkv.example/tandemkv.git/clients/go"
)

var background = context.Background()

func check(condition bool, description string) {
	if !condition {
		panic(description)
	}
}

// The sum of an increment is its request number only if the submissions keep their order.
func checkConcurrentSubmissions(client *tandemkv.Client) {
	session := client.OpenSession()
	request := tandemkv.NewCausalRequest().IncrementField("go:count", "count", 1)
	var group sync.WaitGroup
	for index := 0; index < 8; index++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for count := 0; count < 200; count++ {
				call := session.Submit(request)
				<-call.Done()
				reply, err := call.Wait(background)
				check(err == nil, fmt.Sprint(err))
				sum, _ := reply.Results[0].ParseInteger()
				check(uint64(sum) == call.RequestNumber(), "requests ran out of order")
			}
		}()
	}
	group.Wait()
}

func checkSubscriptionContext(client *tandemkv.Client) {
	ctx, cancel := context.WithCancel(background)
	subscription := client.SubscribeKey(ctx, "go:watched")
	check((<-subscription.Notifications()).Kind == tandemkv.NotificationSubscribed, "not subscribed")
	cancel()
	for range subscription.Notifications() {
	}
	check(errors.Is(subscription.Err(), context.Canceled), "the context has not ended the subscription")
}

func checkDurations(client *tandemkv.Client) {
	session := client.OpenSession()
	reply, err := session.Execute(background, tandemkv.NewRequest().SetInteger("go:lock", "a", 1).
		SetExpiry("go:lock", time.Millisecond+1).GetTimeToLive("go:lock"))
	check(err == nil && string(reply.Results[2].Value) == "2", "a time to live was rounded down")
	for _, request := range []*tandemkv.Request{
		tandemkv.NewRequest().SetExpiry("go:lock", -time.Nanosecond),
		tandemkv.NewRequest().SetExpiry("go:lock", 60),
		tandemkv.NewRequest().DeleteRecord("go:lock").SetIdempotencyKeyFor("go:key", 3600),
	} {
		_, err = session.Execute(background, request)
		check(errors.Is(err, tandemkv.ErrInvalidArgument), "a time to live below 1 ms was accepted")
	}
}

// Some of the templates have spare capacity, whatever the growth of slices is.
func checkCopiedRequests(client *tandemkv.Client) {
	session := client.OpenSession()
	template := tandemkv.NewRequest()
	for size := 0; size < 20; size++ {
		template.GetRecord("go:absent").SetTimeout(time.Minute)
		var requests []tandemkv.Request
		addRequest := func(request *tandemkv.Request) {
			name := fmt.Sprintf("go:copy:%d:%d", size, len(requests))
			request.IncrementField(name, "count", int64(len(requests))).SetIdempotencyKey(name)
			requests = append(requests, *request)
		}
		saved, first, second := *template, *template, *template
		addRequest(template)
		*template = saved
		addRequest(template)
		*template = saved
		addRequest(&first)
		addRequest(&second)
		for index := range requests {
			reply, err := session.Execute(background, &requests[index])
			check(err == nil && !reply.IsRepeat, "a copy has the idempotency key of another")
			sum, _ := reply.Results[size+1].ParseInteger()
			check(sum == int64(index), "a copy has the operation of another")
		}
	}
}

func checkCloseUnderLoad(client *tandemkv.Client) {
	var started, finished sync.WaitGroup
	for index := 0; index < 8; index++ {
		started.Add(1)
		finished.Add(1)
		go func() {
			defer finished.Done()
			session := client.OpenSession()
			request := tandemkv.NewCausalRequest().GetRecord("go:absent")
			_, err := session.Execute(background, request)
			started.Done()
			for err == nil {
				_, err = session.Execute(background, request)
			}
			check(errors.Is(err, tandemkv.ErrUnavailable), err.Error())
		}()
	}
	started.Wait()
	client.Close()
	finished.Wait()
}

func main() {
	cancelled, cancel := context.WithCancel(background)
	cancel()
	_, err := tandemkv.Open(cancelled, os.Args[1], tandemkv.Options{})
	check(errors.Is(err, context.Canceled), "the open was not cancelled")
	warnings := make(chan string, 1000)
	client, err := tandemkv.Open(background, os.Args[1], tandemkv.Options{DefaultTimeout: time.Minute,
		BatchInterval: -1, SlowRequestThreshold: time.Nanosecond, SkipsWitnesses: true,
		UsesReservedConnections: true, OnWarning: func(message string) { warnings <- message }})
	check(err == nil, fmt.Sprint(err))
	checkConcurrentSubmissions(client)
	<-warnings
	checkSubscriptionContext(client)
	checkDurations(client)
	checkCopiedRequests(client)
	checkCloseUnderLoad(client)
	fmt.Println("passed")
}
