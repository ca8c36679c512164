package tandemkv

// Range selects consecutive items of a collection, or fields of a record. The inclusive bounds
// apply first. Then, in the direction, the cursor, the offset and the limit do.
type Range struct {
	unit                       rangeUnit
	minimum, maximum           bound
	direction                  Direction
	cursor                     string
	offset, limit              int64
	hasLimit, deletesEmptyList bool
}

type bound struct {
	isPresent, isExclusive bool
	integer                int64
	score                  float64
	name                   string
}

// SelectAll returns the zero Range, which has no bounds.
func SelectAll() Range { return Range{} }

// SelectIndexes counts from 0 in the direction. A negative index counts from the other end.
func SelectIndexes(firstIndex, lastIndex int64) Range {
	return Range{unit: byIndex, minimum: bound{isPresent: true, integer: firstIndex},
		maximum: bound{isPresent: true, integer: lastIndex}}
}

// SelectScores selects members of a sorted set.
func SelectScores(minimum, maximum float64) Range {
	return Range{unit: byScore, minimum: bound{isPresent: true, score: minimum},
		maximum: bound{isPresent: true, score: maximum}}
}

// SelectNames selects fields or members.
func SelectNames(minimum, maximum string) Range {
	selection := SelectNamesFrom(minimum)
	selection.maximum = bound{isPresent: true, name: maximum}
	return selection
}

// SelectNamesFrom is SelectNames without a maximum.
func SelectNamesFrom(minimum string) Range {
	return Range{unit: byName, minimum: bound{isPresent: true, name: minimum}}
}

// SelectSequenceNumbers selects elements of a list.
func SelectSequenceNumbers(minimum, maximum int64) Range {
	selection := SelectIndexes(minimum, maximum)
	selection.unit = bySequenceNumber
	return selection
}

// ExcludeMinimum returns a copy whose minimum is exclusive.
func (selection Range) ExcludeMinimum() Range {
	selection.minimum.isExclusive = true
	return selection
}

// ExcludeMaximum returns a copy whose maximum is exclusive.
func (selection Range) ExcludeMaximum() Range {
	selection.maximum.isExclusive = true
	return selection
}

// WithDirection returns a copy with that direction.
func (selection Range) WithDirection(direction Direction) Range {
	selection.direction = direction
	return selection
}

// WithCursor returns a copy that continues after the page whose Value is cursor.
func (selection Range) WithCursor(cursor []byte) Range {
	selection.cursor = string(cursor)
	return selection
}

// WithOffset returns a copy that skips itemCount items.
func (selection Range) WithOffset(itemCount int64) Range {
	selection.offset = itemCount
	return selection
}

// WithLimit returns a copy that selects at most itemCount items.
func (selection Range) WithLimit(itemCount int64) Range {
	selection.limit, selection.hasLimit = itemCount, true
	return selection
}

// DeleteEmptyList returns a copy with which a removal deletes a list that it empties.
func (selection Range) DeleteEmptyList() Range {
	selection.deletesEmptyList = true
	return selection
}
