// Package tandemkv is the client of TandemKV, a replicated key-value store with causal and strong
// requests. It binds libtandemkv.so. A Client, Session, PendingCall and Subscription are safe
// for concurrent use.
package tandemkv

import (
	"context"
	"fmt"
	"time"
)

// Options configures a Client. A field that is zero selects the default.
type Options struct {
	DefaultTimeout          time.Duration // Of a request, with every wait. Default: 2 s.
	MaxPendingRequestCount  int           // Further requests fail with ErrOverloaded.
	CredentialsDirectory    string        // This client's certificate and key, for TLS.
	BatchInterval           time.Duration // Negative: requests never wait for a batch.
	SlowRequestThreshold    time.Duration // Slower requests are warnings.
	SkipsWitnesses          bool          // Strong writes complete when they commit.
	UsesReservedConnections bool          // For an operator's tools.

	// The callbacks run one at a time, and may use the client. If one panics, its report goes to
	// standard error.

	// OnLostWrites gets the request numbers of causal writes that a failover has lost. Without it,
	// a loss is a warning.
	OnLostWrites func(sessionID uint64, requestNumbers []uint64)
	// OnResolved gets the outcome of a request that failed with ErrIndeterminate.
	OnResolved func(sessionID uint64, reply *Reply, err error)
	// OnWarning gets the lines that otherwise go to standard error.
	OnWarning func(message string)
}

func (options *Options) encodeOptions() (output []byte) {
	add := func(isSet bool, kind option, integer int64, text string) {
		if isSet {
			output = appendOption(output, kind, integer, text)
		}
	}
	add(options.DefaultTimeout != 0, optionTimeoutMs, toMilliseconds(options.DefaultTimeout), "")
	add(options.MaxPendingRequestCount != 0, optionMaxPendingRequestCount,
		int64(options.MaxPendingRequestCount), "")
	add(true, optionCredentialsDirectory, 0, options.CredentialsDirectory)
	add(options.BatchInterval < 0, optionBatchIntervalUs, 0, "")
	add(options.BatchInterval > 0, optionBatchIntervalUs,
		divideDuration(options.BatchInterval, time.Microsecond), "")
	add(true, optionSlowRequestThresholdUs,
		divideDuration(options.SlowRequestThreshold, time.Microsecond), "")
	add(options.SkipsWitnesses, optionSkipWitnesses, 0, "")
	add(options.UsesReservedConnections, optionUseReservedConnections, 0, "")
	add(options.OnLostWrites != nil, optionReportLostWrites, 0, "")
	add(options.OnResolved != nil, optionReportResolutions, 0, "")
	add(options.OnWarning != nil, optionReportWarnings, 0, "")
	return output
}

func (options *Options) runCallback(report *event) {
	switch report.kind {
	case eventLostWrites:
		options.OnLostWrites(report.sessionID, report.lostWrites)
	case eventResolved:
		reply, err := report.getOutcome()
		options.OnResolved(report.sessionID, reply, err)
	case eventWarning:
		options.OnWarning(report.message)
	}
}

func (link *connection) runReport(report event) {
	hasReturned := false
	defer func() {
		var failure []byte
		if !hasReturned {
			failure = fmt.Appendf(nil, "panic: %v", recover())
		}
		link.sendCommand(commandFinishReport, 0, failure)
	}()
	link.handleReport(&report)
	hasReturned = true
}

// Client is the connection of one process to a cluster.
type Client struct {
	link               *connection
	lastSessionID      uint64 // These two need link.mutex.
	lastSubscriptionID uint64
}

// Open connects to a cluster. config is a list of node addresses, such as "kv1:7400,kv2:7400", or
// the path of the cluster's configuration file. ctx limits only this call.
func Open(ctx context.Context, config string, options Options) (*Client, error) {
	link, err := createConnection(options.runCallback)
	if err != nil {
		return nil, err
	}
	call := link.startCall(commandOpenClient, 0, options.encodeOptions(), []byte(config))
	if _, err := call.Wait(ctx); err != nil {
		link.sendCommand(commandCloseClient, 0, nil)
		return nil, err
	}
	return &Client{link: link}, nil
}

// Close fails unanswered and later calls, waits up to 2 s for causal writes, and reports those that
// are lost or unconfirmed. Go runs no exit handlers, so call it before the program ends. Its error
// is always nil.
func (client *Client) Close() error {
	client.link.sendCommand(commandCloseClient, 0, nil)
	<-client.link.closed
	return nil
}

// OpenSession begins a causal order of requests, normally one player's.
func (client *Client) OpenSession() *Session {
	client.link.mutex.Lock()
	defer client.link.submitAndUnlock()
	client.lastSessionID++
	client.link.appendCommand(commandOpenSession, 0, client.lastSessionID, nil, nil)
	return &Session{link: client.link, id: client.lastSessionID}
}

// ImportSession continues the session that has exported token.
func (client *Client) ImportSession(ctx context.Context, token string) (*Session, error) {
	call := newPendingCall()
	client.link.mutex.Lock()
	client.lastSessionID++
	session := &Session{link: client.link, id: client.lastSessionID}
	client.link.appendCall(call, commandImportSession, session.id, nil, []byte(token))
	client.link.submitAndUnlock()
	if _, err := call.Wait(ctx); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// FormatMetrics returns this client's metrics in the Prometheus text format.
func (client *Client) FormatMetrics(ctx context.Context) (string, error) {
	return client.link.startCall(commandFormatMetrics, 0, nil, nil).waitForText(ctx)
}
