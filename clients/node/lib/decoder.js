"use strict";

const NO_ELEMENTS = Object.freeze([]);
const WORD_RANGE = 2 ** 32;

class TandemKVError extends Error {
  name = "TandemKVError";
  requestNumber = 0;
  failedOperationIndex = 0;
  isRepeat = false;
  interruptedBy = 0;
  isInterruption = false;
  lostWrites = NO_ELEMENTS;

  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

class Result {
  constructor(reader) {
    this.value = reader.readBytes();
    this.isSkipped = reader.readNumber() !== 0;
    this.elements = reader.readList(readElement);
    this.fields = reader.readList(readField);
    this.items = reader.readList(readItem);
  }

  getText() {
    return this.value === null ? null : this.value.toString();
  }

  getInteger() {
    const text = this.getText();
    if (text !== null && !/^-?[0-9]+$/.test(text)) {
      throw new TypeError("the value is no decimal integer");
    }
    return text === null ? null : BigInt(text);
  }
}

const readElement = (reader) => reader.readBytes();
const readRequestNumber = (reader) => reader.readNumber();
const readResult = (reader) => new Result(reader);
const readField = (reader) => ({
  name: reader.readBytes(),
  type: reader.readNumber(),
  value: reader.readBytes(),
  elements: reader.readList(readElement),
});
const readItem = (reader) => ({
  value: reader.readBytes(),
  score: reader.readScore(),
  sequenceNumber: reader.readBigInt(),
});
const readChange = (reader) => ({
  kind: reader.readNumber(),
  field: reader.readBytes(),
  value: reader.readBytes(),
  integer: reader.readBigInt(),
  score: reader.readScore(),
});
const readNotification = (reader) => ({
  kind: reader.readNumber(),
  key: reader.readBytes(),
  index: reader.readNumber(),
  changes: reader.readList(readChange),
});

// Reads the events of tandemkv/batch.h.
class Decoder {
  #batch;
  #view;
  #offset = 0;

  constructor(batch) {
    this.#batch = batch;
    this.#view = new DataView(batch.buffer, batch.byteOffset, batch.length);
  }

  isAtEnd() {
    return this.#offset === this.#batch.length;
  }

  readNumber() {
    const offset = this.#advance(8);
    return this.#view.getUint32(offset, true) + this.#view.getInt32(offset + 4, true) * WORD_RANGE;
  }

  readBigInt() {
    return this.#view.getBigInt64(this.#advance(8), true);
  }

  readScore() {
    return this.#view.getFloat64(this.#advance(8), true);
  }

  // Returns a copy, since a view would keep the whole batch in memory.
  readBytes() {
    const size = this.readNumber();
    if (size < 0) {
      return null;
    }
    const bytes = Buffer.allocUnsafe(size);
    this.#batch.copy(bytes, 0, this.#advance(size), this.#offset);
    return bytes;
  }

  readList(readOne) {
    const count = this.readNumber();
    const elements = count === 0 ? NO_ELEMENTS : [];
    while (elements.length < count) {
      elements.push(readOne(this));
    }
    return elements;
  }

  // Either reply or failure is null.
  readEvent() {
    const kind = this.readNumber();
    const callId = this.readNumber();
    const sessionId = this.readNumber();
    const code = this.readNumber();
    const messageSize = this.readNumber();
    const message =
      messageSize === 0
        ? ""
        : this.#batch.toString("utf8", this.#advance(messageSize), this.#offset);
    const requestNumber = this.readNumber();
    const usedFastPath = this.readNumber() !== 0;
    const isRepeat = this.readNumber() !== 0;
    const interruptedBy = this.readNumber();
    const failedOperationIndex = this.readNumber();
    const lostWrites = this.readList(readRequestNumber);
    const results = this.readList(readResult);
    const notifications = this.readList(readNotification);
    const reply = code === 0 ? { requestNumber, results, usedFastPath, isRepeat } : null;
    const failure = reply
      ? null
      : Object.assign(new TandemKVError(code, message), {
          requestNumber,
          failedOperationIndex,
          isRepeat,
          interruptedBy,
        });
    return { kind, callId, sessionId, message, reply, failure, lostWrites, notifications };
  }

  #advance(byteCount) {
    this.#offset += byteCount;
    return this.#offset - byteCount;
  }
}

module.exports = { Decoder, TandemKVError };
