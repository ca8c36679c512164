package tandemkv

// The formats of tandemkv/batch.h.

import (
	"encoding/binary"
	"math"
	"time"
)

type byteSequence interface{ ~string | ~[]byte }

func appendNumber[Number ~int64 | ~uint64](output []byte, number Number) []byte {
	return binary.LittleEndian.AppendUint64(output, uint64(number))
}

func appendFlag(output []byte, flag bool) []byte {
	if flag {
		return appendNumber(output, int64(1))
	}
	return appendNumber(output, int64(0))
}

func appendScore(output []byte, score float64) []byte {
	return appendNumber(output, math.Float64bits(score))
}

func appendBytes[Bytes byteSequence](output []byte, data Bytes) []byte {
	return append(appendNumber(output, int64(len(data))), data...)
}

func appendOption(output []byte, kind option, integer int64, text string) []byte {
	return appendBytes(appendNumber(appendNumber(output, kind), integer), text)
}

// divideDuration rounds away from zero, since a duration of 0 has a meaning of its own.
func divideDuration(duration, unit time.Duration) int64 {
	quotient := int64(duration / unit)
	if duration%unit > 0 {
		return quotient + 1
	}
	if duration%unit < 0 {
		return quotient - 1
	}
	return quotient
}

func toMilliseconds(duration time.Duration) int64 {
	return divideDuration(duration, time.Millisecond)
}

// toTimeToLive returns an invalid value below 1 ms. Such a duration is a constant without a unit,
// and would delete a lock or an idempotency key at once.
func toTimeToLive(duration time.Duration) int64 {
	if duration < time.Millisecond {
		return -1
	}
	return toMilliseconds(duration)
}

// outcome is the result of a call. It has either reply or failure.
type outcome struct {
	reply         *Reply
	failure       *Error
	notifications []Notification
}

type event struct {
	outcome
	kind       eventKind
	callID     uint64
	sessionID  uint64
	message    string
	lostWrites []uint64
	call       *PendingCall // Set by dispatchEvents.
}

// decoder reads the library's memory, so every result is a copy.
type decoder struct{ input []byte }

func (reader *decoder) readNumber() int64 {
	number := binary.LittleEndian.Uint64(reader.input)
	reader.input = reader.input[8:]
	return int64(number)
}

func (reader *decoder) readUnsigned() uint64 { return uint64(reader.readNumber()) }

func (reader *decoder) readScore() float64 { return math.Float64frombits(reader.readUnsigned()) }

// readBytes returns nil only for an absent value.
func (reader *decoder) readBytes() []byte {
	size := reader.readNumber()
	if size < 0 {
		return nil
	}
	data := make([]byte, size)
	copy(data, reader.input)
	reader.input = reader.input[size:]
	return data
}

func readList[Element any](reader *decoder, readElement func(*decoder) Element) []Element {
	return readElements(reader, reader.readNumber(), readElement)
}

func readElements[Element any](reader *decoder, count int64,
	readElement func(*decoder) Element) []Element {
	if count == 0 {
		return nil
	}
	elements := make([]Element, count)
	for index := range elements {
		elements[index] = readElement(reader)
	}
	return elements
}

func (reader *decoder) readField() Field {
	return Field{string(reader.readBytes()), FieldType(reader.readNumber()), reader.readBytes(),
		readList(reader, (*decoder).readBytes)}
}

func (reader *decoder) readItem() Item {
	return Item{reader.readBytes(), reader.readScore(), reader.readNumber()}
}

func (reader *decoder) readResult() Result {
	return Result{reader.readBytes(), reader.readNumber() != 0,
		readList(reader, (*decoder).readBytes), readList(reader, (*decoder).readField),
		readList(reader, (*decoder).readItem)}
}

func (reader *decoder) readChange() Change {
	return Change{ChangeKind(reader.readNumber()), string(reader.readBytes()), reader.readBytes(),
		reader.readNumber(), reader.readScore()}
}

func (reader *decoder) readNotification() Notification {
	return Notification{NotificationKind(reader.readNumber()), string(reader.readBytes()),
		reader.readUnsigned(), readList(reader, (*decoder).readChange)}
}

// readResults returns a reply with only its results. A single one shares the reply's allocation.
func (reader *decoder) readResults() *Reply {
	count := reader.readNumber()
	if count != 1 {
		return &Reply{Results: readElements(reader, count, (*decoder).readResult)}
	}
	storage := &struct {
		reply   Reply
		results [1]Result
	}{results: [1]Result{reader.readResult()}}
	storage.reply.Results = storage.results[:]
	return &storage.reply
}

func (reader *decoder) readEvent() event {
	result := event{kind: eventKind(reader.readNumber()), callID: reader.readUnsigned(),
		sessionID: reader.readUnsigned()}
	code := ErrorCode(reader.readNumber())
	result.message = string(reader.readBytes())
	requestNumber := reader.readUnsigned()
	usedFastPath, isRepeat := reader.readNumber() != 0, reader.readNumber() != 0
	interruptedBy, failedOperationIndex := reader.readUnsigned(), int(reader.readNumber())
	result.lostWrites = readList(reader, (*decoder).readUnsigned)
	reply := reader.readResults()
	result.notifications = readList(reader, (*decoder).readNotification)
	if code == 0 {
		reply.RequestNumber, reply.UsedFastPath, reply.IsRepeat = requestNumber, usedFastPath, isRepeat
		result.reply = reply
	} else {
		result.failure = &Error{Code: code, Message: result.message, RequestNumber: requestNumber,
			IsRepeat: isRepeat, FailedOperationIndex: failedOperationIndex, InterruptedBy: interruptedBy}
	}
	return result
}

func (result *outcome) getOutcome() (*Reply, error) {
	if result.failure != nil {
		return nil, result.failure
	}
	return result.reply, nil
}
