package tandemkv

// sharedBuffer is an append-only byte slice whose copies share one array. Only one of them may use
// the array's spare capacity, and the others reallocate.
type sharedBuffer struct {
	bytes []byte
	owner *bufferOwner
}

// bufferOwner names the sharedBuffer that may append in place, and the size that it must have. An
// assignment of an earlier copy to that variable changes its size.
type bufferOwner struct {
	buffer *sharedBuffer
	size   int
}

// getAppendable returns the bytes for an append, whose result setBytes must get.
func (buffer *sharedBuffer) getAppendable() []byte {
	size := len(buffer.bytes)
	if owner := buffer.owner; owner != nil && owner.buffer == buffer && owner.size == size {
		return buffer.bytes
	}
	buffer.owner = &bufferOwner{buffer: buffer}
	return buffer.bytes[:size:size]
}

func (buffer *sharedBuffer) setBytes(bytes []byte) {
	buffer.bytes, buffer.owner.size = bytes, len(bytes)
}
