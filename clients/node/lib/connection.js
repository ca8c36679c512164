"use strict";

const { inspect } = require("node:util");
const native = require("./tandemkv.node");
const { Decoder, TandemKVError } = require("./decoder");
const { Encoder } = require("./encoder");
const { CommandKind, ErrorCode, EventKind, batchVersion } = require("./generated");

const MAX_SPARE_BYTES = 4 << 20;

// The submissions of the connections that have commands. No tick follows process.exit.
const dueSubmissions = new Set();
let isExiting = false;
process.on("exit", () => {
  isExiting = true;
  dueSubmissions.forEach((submit) => submit());
});

function scheduleSubmission(submit) {
  if (isExiting) {
    submit();
  } else {
    dueSubmissions.add(submit);
    process.nextTick(submit);
  }
}

function makeClosedEvent() {
  return {
    reply: null,
    failure: new TandemKVError(ErrorCode.Unavailable, "the client was closed"),
  };
}

// Passes commands to the library, and its events to their calls. It keeps the event loop running
// while a call or the close is pending.
class Connection {
  #channel; // Null after the client's last event.
  #handleReport;
  #commands = new Encoder();
  #calls = new Map(); // The functions that get the replies, by call id.
  #lastCallId = 0;
  #isReferenced = true;
  #isClosing = false;
  #resolveClosure;
  #closure = new Promise((resolve) => (this.#resolveClosure = resolve));

  constructor(handleReport) {
    this.#handleReport = handleReport;
    this.#channel = native.createChannel(batchVersion, (batch) => this.#dispatchEvents(batch));
    if (Array.isArray(this.#channel)) {
      throw new TandemKVError(...this.#channel);
    }
  }

  // The commands of one turn of the event loop share a batch.
  sendCommand(kind, callId, targetId, data = "", options = "") {
    const isFirst = this.#commands.size === 0;
    this.#commands.writeAtomically((output) =>
      output
        .writeNumber(kind)
        .writeNumber(callId)
        .writeNumber(targetId)
        .writeBytes(options)
        .writeBytes(data),
    );
    if (isFirst) {
      scheduleSubmission(this.#submitCommands);
    }
  }

  // receiveEvent is called once, and must not throw.
  startCall(receiveEvent, kind, targetId, data, options) {
    if (this.#channel === null) {
      receiveEvent(makeClosedEvent());
      return;
    }
    this.sendCommand(kind, ++this.#lastCallId, targetId, data, options);
    this.#calls.set(this.#lastCallId, receiveEvent);
  }

  close() {
    this.#isClosing = true;
    this.sendCommand(CommandKind.CloseClient, 0, 0);
    return this.#closure;
  }

  #submitCommands = () => {
    dueSubmissions.delete(this.#submitCommands);
    if (this.#channel !== null) {
      native.submitBatch(this.#channel, this.#commands.getContent());
      this.#updateReference();
    }
    this.#commands.size = 0;
    if (this.#commands.buffer.length > MAX_SPARE_BYTES) {
      this.#commands = new Encoder();
    }
  };

  #updateReference() {
    const isReferenced = this.#isClosing || this.#calls.size > 0;
    if (isReferenced !== this.#isReferenced) {
      this.#isReferenced = isReferenced;
      native.setReferenced(this.#channel, isReferenced);
    }
  }

  #dispatchEvents(batch) {
    for (const reader = new Decoder(batch); !reader.isAtEnd();) {
      const event = reader.readEvent();
      if (event.kind === EventKind.Reply) {
        this.#calls.get(event.callId)(event);
        this.#calls.delete(event.callId);
      } else if (event.kind === EventKind.Closed) {
        native.freeChannel(this.#channel);
        this.#channel = null;
        this.#calls.forEach((receiveEvent) => receiveEvent(makeClosedEvent()));
        this.#calls.clear();
        this.#resolveClosure();
        return;
      } else {
        this.#runReport(event);
      }
    }
    this.#updateReference();
  }

  async #runReport(report) {
    let failure = "";
    try {
      await this.#handleReport(report);
    } catch (error) {
      failure = Buffer.from(inspect(error));
    }
    this.sendCommand(CommandKind.FinishReport, 0, 0, failure);
  }
}

module.exports = { Connection };
