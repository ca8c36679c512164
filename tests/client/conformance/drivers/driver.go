// The driver of the Go client. driver.py describes the protocol.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	tandemkv "tandemkv.example/tandemkv.git/clients/go"
)

type list = []any

var (
	client        *tandemkv.Client
	sessions      = map[string]*tandemkv.Session{}
	calls         = map[string]*tandemkv.PendingCall{}
	subscriptions = map[string]*tandemkv.Subscription{}
	reports       = list{}
	reportMutex   sync.Mutex
	background    = context.Background()
	selectors     = map[string]any{"select_all": tandemkv.SelectAll,
		"select_indexes": tandemkv.SelectIndexes, "select_scores": tandemkv.SelectScores,
		"select_names": tandemkv.SelectNames, "select_names_from": tandemkv.SelectNamesFrom,
		"select_sequence_numbers": tandemkv.SelectSequenceNumbers}
)

func require[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func parseInteger(text string) int64 { return require(strconv.ParseInt(text, 10, 64)) }

func parseText(word string) string { return string(require(hex.DecodeString(word[1:]))) }

func parseArgument(word string, request *tandemkv.Request) any {
	switch word[0] {
	case 'i':
		return parseInteger(word[1:])
	case 'f':
		return math.Float64frombits(uint64(parseInteger(word[1:])))
	case 'm':
		return time.Duration(parseInteger(word[1:])) * time.Millisecond
	case 'q':
		return request
	case 'r':
		var selection any
		for _, call := range strings.Split(word[1:], ";") {
			selection = invokeFunction(selection, strings.Split(call, ":"), request)
		}
		return selection
	}
	return parseText(word)
}

func invokeFunction(target any, words []string, request *tandemkv.Request) any {
	function := reflect.ValueOf(selectors[words[0]])
	if target != nil {
		name := ""
		for _, part := range strings.Split(words[0], "_") {
			name += strings.ToUpper(part[:1]) + part[1:]
		}
		if name == "SetIdempotencyKey" && len(words) == 3 {
			name += "For"
		}
		function = reflect.ValueOf(target).MethodByName(name)
	}
	var arguments []reflect.Value
	for index, word := range words[1:] {
		argument := reflect.ValueOf(parseArgument(word, request))
		arguments = append(arguments, argument.Convert(function.Type().In(index)))
	}
	return function.Call(arguments)[0].Interface()
}

func parseRequest(words []string) *tandemkv.Request {
	request := tandemkv.NewRequest()
	if words[0] == "causal" {
		request = tandemkv.NewCausalRequest()
	}
	for _, call := range words[1:] {
		invokeFunction(request, strings.Split(call, ","), request)
	}
	return request
}

func formatList[Element any](elements []Element, format func(Element) any) list {
	output := list{}
	for _, element := range elements {
		output = append(output, format(element))
	}
	return output
}

func formatBytes(data []byte) any {
	if data == nil {
		return nil
	}
	return hex.EncodeToString(data)
}

func formatText(text string) any { return hex.EncodeToString([]byte(text)) }

func formatResult(result tandemkv.Result) any {
	return list{formatBytes(result.Value), result.IsSkipped, formatList(result.Elements, formatBytes),
		formatList(result.Fields, func(field tandemkv.Field) any {
			return list{formatText(field.Name), field.Type, formatBytes(field.Value),
				formatList(field.Elements, formatBytes)}
		}),
		formatList(result.Items, func(item tandemkv.Item) any {
			return list{formatBytes(item.Value), int64(math.Float64bits(item.Score)), item.SequenceNumber}
		})}
}

func formatOutcome(reply *tandemkv.Reply, err error) any {
	var failure *tandemkv.Error
	switch {
	case err == nil:
		return list{"ok", reply.RequestNumber, reply.IsRepeat, formatList(reply.Results, formatResult)}
	case errors.Is(err, context.DeadlineExceeded):
		return list{"cancelled"}
	case errors.As(err, &failure) && errors.Is(err, failure.Code):
		return list{"error", failure.Code, formatText(failure.Message), failure.RequestNumber,
			failure.IsRepeat, failure.FailedOperationIndex, failure.IsInterruption,
			append([]uint64{}, failure.LostWrites...)}
	}
	panic(err)
}

func formatTextOutcome(text string, err error) any {
	return formatOutcome(&tandemkv.Reply{Results: []tandemkv.Result{{Value: []byte(text)}}}, err)
}

func openClient(words []string) any {
	options := tandemkv.Options{DefaultTimeout: time.Duration(parseInteger(words[2])) * time.Millisecond,
		MaxPendingRequestCount: int(parseInteger(words[3])), CredentialsDirectory: parseText(words[4])}
	addReport := func(report ...any) {
		if words[5] == "close" {
			client.Close()
		}
		reportMutex.Lock()
		defer reportMutex.Unlock()
		reports = append(reports, report)
		if words[5] == "throw" {
			panic("callback failure")
		}
	}
	if words[5] != "none" {
		options.OnLostWrites = func(session uint64, lost []uint64) { addReport("lost", session, lost) }
		options.OnResolved = func(session uint64, reply *tandemkv.Reply, err error) {
			addReport("resolved", session, formatOutcome(reply, err))
		}
		options.OnWarning = func(message string) { addReport("warning", formatText(message)) }
	}
	var err error
	client, err = tandemkv.Open(background, parseText(words[1]), options)
	return formatOutcome(&tandemkv.Reply{}, err)
}

func addSession(session *tandemkv.Session, err error) any {
	if err != nil {
		return formatOutcome(nil, err)
	}
	sessions[fmt.Sprint(session.ID())] = session
	return session.ID()
}

func takeNotification(ctx context.Context, subscription *tandemkv.Subscription) any {
	if ctx.Err() != nil {
		return list{"cancelled"}
	}
	select {
	case <-ctx.Done():
		return list{"cancelled"}
	case next, isOpen := <-subscription.Notifications():
		if isOpen {
			return list{"notification", next.Kind, formatText(next.Key), next.Index,
				formatList(next.Changes, func(change tandemkv.Change) any {
					return list{change.Kind, formatText(change.Field), formatBytes(change.Value),
						change.Integer, int64(math.Float64bits(change.Score))}
				})}
		} else if err := subscription.Err(); err != nil {
			return formatOutcome(nil, err)
		}
		return nil
	}
}

func timeSessions(sessionCount, valueBytes, milliseconds int64, prefix string) any {
	value := bytes.Repeat([]byte("x"), int(valueBytes))
	deadline := time.Now().Add(time.Duration(milliseconds) * time.Millisecond)
	var latencies []time.Duration
	var replyCount atomic.Int64
	var group sync.WaitGroup
	runSession := func(index int64) {
		defer group.Done()
		session, key := client.OpenSession(), fmt.Sprintf("{%s:%d}", prefix, index)
		defer session.Close()
		count := int64(0)
		for start := time.Now(); start.Before(deadline); start, count = time.Now(), count+1 {
			request := tandemkv.NewCausalRequest()
			if count%20 == 19 {
				request = tandemkv.NewRequest().IncrementField(key, "coins", 1).
					SetIdempotencyKeyFor(fmt.Sprint(key, count), 10*time.Second)
			} else if count%2 == 0 {
				request.SetField(key, "value", value)
			} else {
				request.GetField(key, "value")
			}
			reply := require(session.Execute(background, request))
			if count%20 != 19 && count%2 == 1 && !bytes.Equal(reply.Results[0].Value, value) {
				panic("wrong value")
			}
			if index == 0 {
				latencies = append(latencies, time.Since(start))
			}
		}
		replyCount.Add(count)
	}
	for index := int64(0); index < sessionCount; index++ {
		group.Add(1)
		go runSession(index)
	}
	group.Wait()
	sort.Slice(latencies, func(left, right int) bool { return latencies[left] < latencies[right] })
	return list{replyCount.Load(), latencies[len(latencies)/2]}
}

func runWait(words []string) any {
	ctx, cancel := context.WithTimeout(background, time.Duration(parseInteger(words[2]))*time.Millisecond)
	defer cancel()
	switch words[0] {
	case "wait":
		return formatOutcome(calls[words[1]].Wait(ctx))
	case "execute":
		return formatOutcome(sessions[words[1]].Execute(ctx, parseRequest(words[3:])))
	}
	return takeNotification(ctx, subscriptions[words[1]])
}

func runCommand(words []string) any {
	switch words[0] {
	case "open":
		return openClient(words)
	case "open_session":
		return addSession(client.OpenSession(), nil)
	case "import_session":
		return addSession(client.ImportSession(background, parseText(words[1])))
	case "close_session":
		sessions[words[1]].Close()
	case "submit":
		calls[words[1]] = sessions[words[2]].Submit(parseRequest(words[3:]))
		return calls[words[1]].RequestNumber()
	case "wait", "execute", "next":
		return runWait(words)
	case "flush":
		return formatOutcome(&tandemkv.Reply{}, sessions[words[1]].FlushWrites(background))
	case "export":
		return formatTextOutcome(sessions[words[1]].ExportToken(background))
	case "metrics":
		return formatTextOutcome(client.FormatMetrics(background))
	case "subscribe":
		subscriptions[words[1]] = client.SubscribeKey(background, parseText(words[2]))
	case "unsubscribe":
		subscriptions[words[1]].Close()
	case "reports":
		reportMutex.Lock()
		defer reportMutex.Unlock()
		return reports
	case "close":
		client.Close()
	case "time":
		return timeSessions(parseInteger(words[1]), parseInteger(words[2]), parseInteger(words[3]), words[4])
	}
	return nil
}

func main() {
	input := bufio.NewScanner(os.Stdin)
	input.Buffer(nil, math.MaxInt32)
	for input.Scan() {
		fmt.Printf("%s\n", require(json.Marshal(runCommand(strings.Fields(input.Text())))))
	}
}
