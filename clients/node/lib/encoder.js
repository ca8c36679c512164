"use strict";

const { isUint8Array } = require("node:util").types;

const EMPTY = Buffer.alloc(0);
const WORD_RANGE = 2 ** 32;
// A loop copies text up to this length faster than a call into Node does.
const MAX_SHORT_TEXT_LENGTH = 48;

function checkInteger(value) {
  if (
    typeof value === "bigint" ? BigInt.asIntN(64, value) !== value : !Number.isSafeInteger(value)
  ) {
    throw new TypeError(`${String(value)} is neither a safe integer nor a bigint of 64 bits`);
  }
  return value;
}

function checkNumber(value) {
  if (typeof value !== "number") {
    throw new TypeError(`${String(value)} has the type ${typeof value}; expected a number`);
  }
  return value;
}

function formatInteger(value) {
  return String(checkInteger(value));
}

// Rounds away from zero, since a duration of 0 has a meaning of its own.
function toMilliseconds(duration) {
  return checkNumber(duration) < 0 ? Math.floor(duration) : Math.ceil(duration);
}

// Writes the formats of tandemkv/batch.h.
class Encoder {
  buffer = EMPTY;
  size = 0;

  getContent() {
    return this.buffer.subarray(0, this.size);
  }

  reserve(byteCount) {
    if (this.size + byteCount > this.buffer.length) {
      const buffer = Buffer.allocUnsafe(
        Math.max(this.size + byteCount + 192, 2 * this.buffer.length),
      );
      if (this.size > 0) {
        this.buffer.copy(buffer, 0, 0, this.size);
      }
      this.buffer = buffer;
    }
    return this;
  }

  writeNumber(value) {
    const { buffer, size } = this.reserve(8);
    if (typeof checkInteger(value) === "bigint") {
      buffer.writeBigInt64LE(value, size);
    } else {
      buffer.writeInt32LE(value | 0, size);
      buffer.writeInt32LE(Math.floor(value / WORD_RANGE), size + 4);
    }
    this.size += 8;
    return this;
  }

  writeScore(score) {
    this.size = this.reserve(8).buffer.writeDoubleLE(checkNumber(score), this.size);
    return this;
  }

  writeRaw(data) {
    this.reserve(data.length).buffer.set(data, this.size);
    this.size += data.length;
    return this;
  }

  writeBytes(data) {
    if (data instanceof Encoder) {
      return this.writeNumber(data.size).writeRaw(data.getContent());
    }
    if (typeof data === "string") {
      return data.length <= MAX_SHORT_TEXT_LENGTH && this.#tryWriteAscii(data)
        ? this
        : this.#writeText(data);
    }
    if (!isUint8Array(data)) {
      throw new TypeError(`${String(data)} is neither a string nor a Uint8Array`);
    }
    return this.writeNumber(data.length).writeRaw(data);
  }

  // If write throws, nothing of it remains.
  writeAtomically(write) {
    const previousSize = this.size;
    try {
      write(this);
    } catch (error) {
      this.size = previousSize;
      throw error;
    }
  }

  writeOption(kind, integer, text) {
    return this.writeNumber(kind).writeNumber(integer).writeBytes(text);
  }

  #tryWriteAscii(text) {
    const { buffer, size } = this.reserve(8 + text.length);
    for (let index = 0; index < text.length; ++index) {
      const code = text.charCodeAt(index);
      if (code > 0x7f) {
        return false;
      }
      buffer[size + 8 + index] = code;
    }
    this.writeNumber(text.length).size += text.length;
    return true;
  }

  #writeText(text) {
    const size = Buffer.byteLength(text);
    // Its replacement would give two keys the same bytes.
    if (size !== text.length && /\p{Surrogate}/u.test(text)) {
      throw new TypeError("the text has a lone surrogate");
    }
    this.writeNumber(size).reserve(size).buffer.write(text, this.size, size);
    this.size += size;
    return this;
  }
}

module.exports = { Encoder, formatInteger, toMilliseconds };
