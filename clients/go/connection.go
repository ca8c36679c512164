package tandemkv

/*
#cgo LDFLAGS: -L${SRCDIR}/lib -Wl,-rpath,${SRCDIR}/lib -l:libtandemkv.so.0
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// As in tandemkv/batch.h, which is outside the module.
uint64_t tandemkv_create_batch_client(uint32_t version);
bool tandemkv_submit_batch(uint64_t client_id, const char* data, size_t size);
size_t tandemkv_take_batch(uint64_t client_id, int32_t timeout_ms, const char** data);
int tandemkv_get_batch_descriptor(uint64_t client_id);
void tandemkv_free_batch_client(uint64_t client_id);
uint8_t tandemkv_get_last_error_code(void);
const char* tandemkv_get_last_error_message(void);
*/
import "C"

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

const maxSpareBytes = 4 << 20

// connection passes commands to the library, and its events to their calls.
type connection struct {
	id           C.uint64_t
	handleReport func(*event)
	closed       chan struct{}

	mutex         sync.Mutex // Guards the remaining fields, and the state of sessions.
	commands      []byte
	spareCommands []byte
	isSubmitting  bool
	isClosed      bool
	lastCallID    uint64
	calls         map[uint64]*PendingCall
}

func createConnection(handleReport func(*event)) (*connection, error) {
	runtime.LockOSThread() // The last error belongs to a thread.
	defer runtime.UnlockOSThread()
	id := C.tandemkv_create_batch_client(batchVersion)
	if id == 0 {
		return nil, &Error{Code: ErrorCode(C.tandemkv_get_last_error_code()),
			Message: C.GoString(C.tandemkv_get_last_error_message())}
	}
	descriptor, _, errno := syscall.Syscall(syscall.SYS_FCNTL,
		uintptr(C.tandemkv_get_batch_descriptor(id)), syscall.F_DUPFD_CLOEXEC, 0)
	if errno != 0 {
		C.tandemkv_free_batch_client(id)
		return nil, &Error{Code: ErrIoError, Message: "cannot duplicate an eventfd: " + errno.Error()}
	}
	link := &connection{id: id, handleReport: handleReport, closed: make(chan struct{}),
		calls: map[uint64]*PendingCall{}}
	go link.receiveEvents(os.NewFile(descriptor, "tandemkv events"))
	return link, nil
}

// appendCommand needs mutex.
func (link *connection) appendCommand(kind commandKind, callID, targetID uint64,
	options, data []byte) {
	output := appendNumber(appendNumber(appendNumber(link.commands, kind), callID), targetID)
	link.commands = appendBytes(appendBytes(output, options), data)
}

// submitAndUnlock submits the commands. One goroutine at a time does so for all, which keeps their
// order and makes batches under load.
func (link *connection) submitAndUnlock() {
	if !link.isSubmitting {
		link.isSubmitting = true
		for len(link.commands) > 0 {
			batch := link.commands
			link.commands, link.spareCommands = link.spareCommands, nil
			link.mutex.Unlock()
			if !C.tandemkv_submit_batch(link.id, (*C.char)(unsafe.Pointer(&batch[0])),
				C.size_t(len(batch))) {
				panic("tandemkv: the library has refused a malformed batch")
			}
			link.mutex.Lock()
			if cap(batch) <= maxSpareBytes {
				link.spareCommands = batch[:0]
			}
		}
		link.isSubmitting = false
	}
	link.mutex.Unlock()
}

func (link *connection) sendCommand(kind commandKind, targetID uint64, data []byte) {
	link.mutex.Lock()
	link.appendCommand(kind, 0, targetID, nil, data)
	link.submitAndUnlock()
}

// appendCall needs mutex.
func (link *connection) appendCall(call *PendingCall, kind commandKind, targetID uint64,
	options, data []byte) {
	if link.isClosed {
		call.failAsClosed()
		return
	}
	link.lastCallID++
	link.calls[link.lastCallID] = call
	link.appendCommand(kind, link.lastCallID, targetID, options, data)
}

func (link *connection) startCall(kind commandKind, targetID uint64, options, data []byte) *PendingCall {
	call := newPendingCall()
	link.mutex.Lock()
	link.appendCall(call, kind, targetID, options, data)
	link.submitAndUnlock()
	return call
}

// receiveEvents waits in Go's poller. A caller can then run on the thread that the event has woken,
// which a thread that blocks in C would not allow.
func (link *connection) receiveEvents(file *os.File) {
	var data *C.char
	var events []event
	takeBatches := func(uintptr) bool {
		for {
			size := C.tandemkv_take_batch(link.id, 0, &data)
			if size == 0 {
				return false
			}
			events = events[:0]
			reader := decoder{unsafe.Slice((*byte)(unsafe.Pointer(data)), size)}
			for len(reader.input) > 0 {
				events = append(events, reader.readEvent())
			}
			if link.dispatchEvents(events) {
				return true
			}
		}
	}
	poller, err := file.SyscallConn()
	if err == nil {
		err = poller.Read(takeBatches)
	}
	if err != nil {
		panic("tandemkv: cannot wait for events: " + err.Error())
	}
	file.Close()
	C.tandemkv_free_batch_client(link.id)
	close(link.closed)
}

// dispatchEvents clears events, and returns true after the client's last one.
// It wakes the callers without the mutex, which they need for their next requests.
func (link *connection) dispatchEvents(events []event) bool {
	link.mutex.Lock()
	for index := range events {
		next := &events[index]
		if next.kind == eventReply {
			next.call = link.calls[next.callID]
			delete(link.calls, next.callID)
			next.call.storeResult(next)
		} else if next.kind == eventClosed {
			break
		}
	}
	link.mutex.Unlock()
	for index, next := range events {
		events[index] = event{}
		switch next.kind {
		case eventReply:
			next.call.signalCompletion()
		case eventLostWrites, eventResolved, eventWarning:
			go link.runReport(next)
		case eventClosed:
			link.failRemainingCalls()
			return true
		}
	}
	return false
}

func (link *connection) failRemainingCalls() {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.isClosed = true
	for _, call := range link.calls {
		call.failAsClosed()
	}
	link.calls = nil
}
