"use strict";

const { isUint8Array } = require("node:util").types;
const { Direction, RangeUnit } = require("./generated");

const NO_LIMIT = 2n ** 63n - 1n;

// The encoder refuses any value other than a string or a Uint8Array.
function copyBytes(value) {
  return isUint8Array(value) ? Buffer.from(value) : value;
}

function makeBound(members) {
  const bound = { integer: 0, score: 0, name: "", ...members };
  return { ...bound, name: copyBytes(bound.name) };
}

function writeBound(output, bound, isExclusive) {
  output.writeNumber(bound ? 1 : 0);
  if (bound) {
    output.writeNumber(bound.integer).writeScore(bound.score).writeBytes(bound.name);
    output.writeNumber(Number(isExclusive));
  }
}

class Range {
  #members = {
    unit: RangeUnit.Index,
    minimum: null,
    maximum: null,
    excludesMinimum: false,
    excludesMaximum: false,
    direction: Direction.Ascending,
    cursor: "",
    offset: 0,
    limit: NO_LIMIT,
    deletesEmptyList: false,
  };

  constructor(...values) {
    // A range that ignored them would select everything, also in a removal.
    if (values.length > 0) {
      throw new TypeError("Range has no arguments; use a function such as Range.selectScores");
    }
  }

  static selectAll() {
    return new Range();
  }

  static selectIndexes(firstIndex, lastIndex) {
    return Range.#select(RangeUnit.Index, { integer: firstIndex }, { integer: lastIndex });
  }

  static selectSequenceNumbers(minimum, maximum = NO_LIMIT) {
    return Range.#select(RangeUnit.SequenceNumber, { integer: minimum }, { integer: maximum });
  }

  static selectScores(minimum, maximum) {
    return Range.#select(RangeUnit.Score, { score: minimum }, { score: maximum });
  }

  static selectNames(minimum, maximum) {
    return Range.#select(RangeUnit.Name, { name: minimum }, { name: maximum });
  }

  static selectNamesFrom(minimum) {
    return Range.#select(RangeUnit.Name, { name: minimum }, null);
  }

  excludeMinimum() {
    return this.#copy({ excludesMinimum: true });
  }

  excludeMaximum() {
    return this.#copy({ excludesMaximum: true });
  }

  withDirection(direction) {
    return this.#copy({ direction });
  }

  withCursor(cursor) {
    return this.#copy({ cursor: copyBytes(cursor) });
  }

  withOffset(offset) {
    return this.#copy({ offset });
  }

  withLimit(limit) {
    return this.#copy({ limit });
  }

  deleteEmptyList() {
    return this.#copy({ deletesEmptyList: true });
  }

  _writeTo(output) {
    const range = this.#members;
    output.writeNumber(range.unit);
    writeBound(output, range.minimum, range.excludesMinimum);
    writeBound(output, range.maximum, range.excludesMaximum);
    output.writeNumber(range.direction).writeBytes(range.cursor).writeNumber(range.offset);
    output.writeNumber(range.limit).writeNumber(Number(range.deletesEmptyList));
  }

  static #select(unit, minimum, maximum) {
    return new Range().#copy({
      unit,
      minimum: makeBound(minimum),
      maximum: maximum && makeBound(maximum),
    });
  }

  #copy(changes) {
    const copy = new Range();
    copy.#members = { ...this.#members, ...changes };
    return copy;
  }
}

module.exports = { Range };
