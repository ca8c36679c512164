package tandemkv

import (
	"context"
	"sync"
)

// Session is one causal order. Its requests run one at a time, in the order of their submission.
type Session struct {
	link *connection
	id   uint64

	// These two need link.mutex.
	lastRequestNumber uint64
	// The lost writes of each interruption that no Wait has reported, by request number.
	interruptions map[uint64][]uint64
}

// ID names the session in the client's callbacks.
func (session *Session) ID() uint64 { return session.id }

// Execute is Submit and Wait. ctx ends only the wait, so the request may still be applied.
func (session *Session) Execute(ctx context.Context, request *Request) (*Reply, error) {
	call := session.submitRequest(reusableCalls.Get().(*PendingCall), request)
	if err := call.waitForCompletion(ctx); err != nil {
		return nil, err // The reply still completes call, so it cannot be reused.
	}
	reply, err := call.deliverResult()
	call.session, call.result = nil, outcome{}
	reusableCalls.Put(call)
	return reply, err
}

// Submit queues a copy of request, and does not block.
func (session *Session) Submit(request *Request) *PendingCall {
	return session.submitRequest(newPendingCall(), request)
}

func (session *Session) submitRequest(call *PendingCall, request *Request) *PendingCall {
	kind := commandStrongRequest
	if request.isCausal {
		kind = commandCausalRequest
	}
	return session.startCall(call, kind, request.options.bytes, request.operations.bytes)
}

// FlushWrites waits until the session's earlier writes are committed.
func (session *Session) FlushWrites(ctx context.Context) error {
	_, err := session.startCall(newPendingCall(), commandFlush, nil, nil).Wait(ctx)
	return err
}

// ExportToken flushes, and returns a token with which another client continues the session.
func (session *Session) ExportToken(ctx context.Context) (string, error) {
	return session.startCall(newPendingCall(), commandExport, nil, nil).waitForText(ctx)
}

// Close frees the session. Its submitted requests still finish.
func (session *Session) Close() { session.link.sendCommand(commandCloseSession, session.id, nil) }

func (session *Session) startCall(call *PendingCall, kind commandKind,
	options, data []byte) *PendingCall {
	call.session = session
	session.link.mutex.Lock()
	session.lastRequestNumber++
	call.requestNumber = session.lastRequestNumber
	session.link.appendCall(call, kind, session.id, options, data)
	session.link.submitAndUnlock()
	return call
}

// deliverFailure lets the first failure that the program receives report an interruption. Requests
// run again only after that, so a cancelled or missing wait hides none.
func (session *Session) deliverFailure(failure *Error) {
	session.link.mutex.Lock()
	defer session.link.submitAndUnlock()
	if lostWrites, isFirst := session.interruptions[failure.InterruptedBy]; isFirst {
		delete(session.interruptions, failure.InterruptedBy)
		failure.IsInterruption, failure.LostWrites = true, lostWrites
		session.link.appendCommand(commandAcknowledgeReply, failure.InterruptedBy, session.id, nil, nil)
	}
}

// PendingCall is a submitted request.
type PendingCall struct {
	session       *Session // Nil for a call of the client.
	requestNumber uint64
	done          chan struct{} // A reusable call's gets a value instead of being closed.
	isReusable    bool
	result        outcome
}

func newPendingCall() *PendingCall { return &PendingCall{done: make(chan struct{})} }

// reusableCalls has the calls of Execute, which the program never sees.
var reusableCalls = sync.Pool{New: func() any {
	return &PendingCall{done: make(chan struct{}, 1), isReusable: true}
}}

// RequestNumber names the request in reports of lost and resolved writes.
func (call *PendingCall) RequestNumber() uint64 { return call.requestNumber }

// Done returns a channel that is closed when Wait no longer blocks.
func (call *PendingCall) Done() <-chan struct{} { return call.done }

// Wait returns the reply, an *Error, or the error of ctx. It can be called again.
func (call *PendingCall) Wait(ctx context.Context) (*Reply, error) {
	if err := call.waitForCompletion(ctx); err != nil {
		return nil, err
	}
	return call.deliverResult()
}

func (call *PendingCall) waitForCompletion(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if ctx.Done() == nil {
		<-call.done // It is cheaper than a select.
		return nil
	}
	select {
	case <-call.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (call *PendingCall) deliverResult() (*Reply, error) {
	if failure := call.result.failure; failure != nil && failure.InterruptedBy != 0 {
		call.session.deliverFailure(failure)
	}
	return call.result.getOutcome()
}

func (call *PendingCall) waitForText(ctx context.Context) (string, error) {
	reply, err := call.Wait(ctx)
	if err != nil {
		return "", err
	}
	return string(reply.Results[0].Value), nil
}

// storeResult needs the connection's mutex.
func (call *PendingCall) storeResult(result *event) {
	if failure := result.failure; failure != nil && failure.InterruptedBy != 0 &&
		failure.InterruptedBy == failure.RequestNumber {
		if call.session.interruptions == nil {
			call.session.interruptions = map[uint64][]uint64{}
		}
		call.session.interruptions[failure.RequestNumber] = result.lostWrites
	}
	call.result = result.outcome
}

func (call *PendingCall) signalCompletion() {
	if call.isReusable {
		call.done <- struct{}{}
	} else {
		close(call.done)
	}
}

func (call *PendingCall) failAsClosed() {
	call.result.failure = makeClosedError()
	call.signalCompletion()
}

func makeClosedError() *Error {
	return &Error{Code: ErrUnavailable, Message: "the client was closed"}
}
