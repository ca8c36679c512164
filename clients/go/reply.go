package tandemkv

import "strconv"

// Reply is the answer to a successful request.
type Reply struct {
	RequestNumber uint64
	Results       []Result // One per operation.
	UsedFastPath  bool     // A strong write completed through the witnesses.
	IsRepeat      bool     // The results are those of an earlier request with the idempotency key.
}

// Result is the result of one operation.
type Result struct {
	Value     []byte // Nil if it is absent. An integer is decimal text.
	IsSkipped bool
	Elements  [][]byte
	Fields    []Field
	Items     []Item
}

// ParseInteger returns Value as an integer, or an error if it is absent or other text.
func (result Result) ParseInteger() (int64, error) {
	return strconv.ParseInt(string(result.Value), 10, 64)
}

// Field is a field of a record. A list has Elements, and the Value of a set is its size.
type Field struct {
	Name     string
	Type     FieldType
	Value    []byte
	Elements [][]byte
}

// Item is a member of a set or sorted set, or an element of a list.
type Item struct {
	Value          []byte
	Score          float64
	SequenceNumber int64
}

// Error is a failed call. Test its code with errors.Is(err, ErrConditionFailed).
type Error struct {
	Code                 ErrorCode
	Message              string
	RequestNumber        uint64 // 0 unless a session has numbered the call.
	FailedOperationIndex int    // For ErrConditionFailed.
	IsRepeat             bool   // The error is that of an earlier request with the idempotency key.
	InterruptedBy        uint64 // The request whose failure interrupted the session, or 0.
	// This error reports the interruption: every request that the session has submitted since
	// InterruptedBy fails too, and later ones run.
	IsInterruption bool
	LostWrites     []uint64 // If IsInterruption: the request numbers of lost causal writes.
}

func (failure *Error) Error() string { return failure.Code.Error() + ": " + failure.Message }

// Unwrap returns Code.
func (failure *Error) Unwrap() error { return failure.Code }

func (code ErrorCode) Error() string { return "tandemkv: " + errorNames[code] }
