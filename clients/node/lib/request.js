"use strict";

const { Encoder, toMilliseconds } = require("./encoder");
const { ArgumentKind, CommandKind, Option, RequestBuilder } = require("./generated");
const { Range } = require("./range");

function checkRequest(request) {
  if (!(request instanceof Request)) {
    throw new TypeError(`${String(request)} is no Request`);
  }
  return request;
}

function writeOperation(output, kind, key, field, value, integer, skipCount, argumentKind) {
  output.writeNumber(kind).writeBytes(key).writeBytes(field).writeBytes(value);
  return output.writeNumber(integer).writeNumber(skipCount).writeNumber(argumentKind);
}

class Request extends RequestBuilder {
  _options = null;
  _operations = new Encoder();

  constructor(consistency = "strong") {
    super();
    if (consistency !== "strong" && consistency !== "causal") {
      throw new TypeError(`consistency is ${String(consistency)}; expected "strong" or "causal"`);
    }
    this._commandKind =
      consistency === "causal" ? CommandKind.CausalRequest : CommandKind.StrongRequest;
  }

  setTimeout(timeoutMs) {
    return this.#addOptions((output) =>
      output.writeOption(Option.TimeoutMs, toMilliseconds(timeoutMs), ""),
    );
  }

  setDecider(key) {
    return this.#addOptions((output) => output.writeOption(Option.Decider, 0, key));
  }

  setIdempotencyKey(key, timeToLiveMs) {
    return this.#addOptions((output) => {
      output.writeOption(Option.IdempotencyKey, 0, key);
      if (timeToLiveMs !== undefined) {
        output.writeOption(Option.IdempotencyTimeToLiveMs, toMilliseconds(timeToLiveMs), "");
      }
    });
  }

  addOperation(kind, key, field, value, integer, skipCount) {
    this._operations.writeAtomically((output) =>
      writeOperation(output, kind, key, field, value, integer, skipCount, ArgumentKind.None),
    );
    return this;
  }

  addOperations(other) {
    this._operations.writeRaw(checkRequest(other)._operations.getContent());
    return this;
  }

  _addScoreOperation(kind, key, field, value, integer, score) {
    this._operations.writeAtomically((output) =>
      writeOperation(output, kind, key, field, value, integer, 0, ArgumentKind.Score).writeScore(
        score,
      ),
    );
    return this;
  }

  _addRangeOperation(kind, key, field, value, integer, selection) {
    if (!(selection instanceof Range)) {
      throw new TypeError(`${String(selection)} is no Range`);
    }
    this._operations.writeAtomically((output) =>
      selection._writeTo(
        writeOperation(output, kind, key, field, value, integer, 0, ArgumentKind.Range),
      ),
    );
    return this;
  }

  #addOptions(write) {
    (this._options ??= new Encoder()).writeAtomically(write);
    return this;
  }
}

module.exports = { Request, checkRequest };
