package tandemkv

import (
	"math"
	"time"
)

// Request is a list of operations that run in order and take effect all together or not at all.
// Its methods copy their arguments. The zero value is an empty strong request. A copy of a Request
// is independent of the original.
type Request struct {
	isCausal   bool
	options    sharedBuffer
	operations sharedBuffer
}

// NewRequest returns a strong request.
func NewRequest() *Request { return &Request{} }

// NewCausalRequest returns a request that the shard's leader answers alone.
func NewCausalRequest() *Request { return &Request{isCausal: true} }

// SetTimeout overrides the client's default timeout.
func (request *Request) SetTimeout(timeout time.Duration) *Request {
	return request.addOption(optionTimeoutMs, toMilliseconds(timeout), "")
}

// SetDecider names a contended key, whose shard takes no lock unless several are contended.
func (request *Request) SetDecider(key string) *Request {
	return request.addOption(optionDecider, 0, key)
}

// SetIdempotencyKey makes the store keep the outcome under key for 24 hours. A repeat from any
// process gets that outcome, and has no effect.
func (request *Request) SetIdempotencyKey(key string) *Request {
	return request.addOption(optionIdempotencyKey, 0, key)
}

// SetIdempotencyKeyFor is SetIdempotencyKey with another time to live.
func (request *Request) SetIdempotencyKeyFor(key string, timeToLive time.Duration) *Request {
	return request.SetIdempotencyKey(key).
		addOption(optionIdempotencyTimeToLiveMs, toTimeToLive(timeToLive), "")
}

// AddOperation adds any operation. A false condition skips skipCount operations, if that is not 0.
func (request *Request) AddOperation(kind OperationKind, key string, field string, value []byte,
	integer int64, skipCount uint32) *Request {
	return addOperation(request, kind, key, field, value, integer, skipCount)
}

// AddOperations adds the operations of other, but none of its options.
func (request *Request) AddOperations(other *Request) *Request {
	request.operations.setBytes(append(request.operations.getAppendable(), other.operations.bytes...))
	return request
}

func (request *Request) addOption(kind option, integer int64, text string) *Request {
	request.options.setBytes(appendOption(request.options.getAppendable(), kind, integer, text))
	return request
}

func appendOperation[Bytes byteSequence](output []byte, kind OperationKind, key, field string,
	value Bytes, integer int64, skipCount uint32, argument argumentKind) []byte {
	if output == nil {
		const numberBytes = 7 * 8
		output = make([]byte, 0, numberBytes+len(key)+len(field)+len(value))
	}
	output = appendBytes(appendBytes(appendBytes(appendNumber(output, kind), key), field), value)
	return appendNumber(appendNumber(appendNumber(output, integer), int64(skipCount)), argument)
}

func addOperation[Bytes byteSequence](request *Request, kind OperationKind, key, field string,
	value Bytes, integer int64, skipCount uint32) *Request {
	request.operations.setBytes(appendOperation(request.operations.getAppendable(), kind, key, field,
		value, integer, skipCount, argumentNone))
	return request
}

func addScoreOperation(request *Request, kind OperationKind, key, field, member string,
	integer int64, score float64) *Request {
	output := appendOperation(request.operations.getAppendable(), kind, key, field, member, integer, 0,
		argumentScore)
	request.operations.setBytes(appendScore(output, score))
	return request
}

func addRangeOperation(request *Request, kind OperationKind, key, field, value string,
	integer int64, selection Range) *Request {
	output := appendOperation(request.operations.getAppendable(), kind, key, field, value, integer, 0,
		argumentRange)
	output = appendNumber(output, selection.unit)
	output = appendBound(appendBound(output, selection.minimum), selection.maximum)
	output = appendBytes(appendNumber(output, selection.direction), selection.cursor)
	if !selection.hasLimit {
		selection.limit = math.MaxInt64
	}
	output = appendNumber(appendNumber(output, selection.offset), selection.limit)
	request.operations.setBytes(appendFlag(output, selection.deletesEmptyList))
	return request
}

func appendBound(output []byte, limit bound) []byte {
	output = appendFlag(output, limit.isPresent)
	if !limit.isPresent {
		return output
	}
	output = appendScore(appendNumber(output, limit.integer), limit.score)
	return appendFlag(appendBytes(output, limit.name), limit.isExclusive)
}
