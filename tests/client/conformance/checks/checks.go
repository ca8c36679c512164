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
		SetExpiry("go:lock", time.Nanosecond).GetTimeToLive("go:lock"))
	check(err == nil && string(reply.Results[2].Value) == "1", "a time to live was rounded to 0")
	_, err = session.Execute(background, tandemkv.NewRequest().SetExpiry("go:lock", -time.Nanosecond))
	check(errors.Is(err, tandemkv.ErrInvalidArgument), "a negative time to live was accepted")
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
	checkCloseUnderLoad(client)
	fmt.Println("passed")
}
