"use strict";

const { PendingCall } = require("./call");
const { CommandKind } = require("./generated");
const { checkRequest } = require("./request");

class Session {
  #connection;
  #id;
  #lastRequestNumber = 0;
  // The lost writes of each interruption that the program has not received, by request number.
  #interruptions = null;

  constructor(connection, id) {
    this.#connection = connection;
    this.#id = id;
  }

  get id() {
    return this.#id;
  }

  execute(request, options) {
    return this.submit(request).wait(options);
  }

  submit(request) {
    return this.#startCall(
      checkRequest(request)._commandKind,
      request._operations,
      request._options ?? "",
    );
  }

  async flushWrites(options) {
    await this.#startCall(CommandKind.Flush).wait(options);
  }

  exportToken(options) {
    return this.#startCall(CommandKind.Export)._waitForText(options);
  }

  close() {
    this.#connection.sendCommand(CommandKind.CloseSession, 0, this.#id);
  }

  _addInterruption(requestNumber, lostWrites) {
    (this.#interruptions ??= new Map()).set(requestNumber, lostWrites);
  }

  // The first failure that the program receives reports an interruption. Requests run again only
  // after that, so an aborted or missing wait hides none.
  _deliverFailure(failure) {
    const lostWrites = this.#interruptions.get(failure.interruptedBy);
    if (this.#interruptions.delete(failure.interruptedBy)) {
      Object.assign(failure, { isInterruption: true, lostWrites });
      this.#connection.sendCommand(CommandKind.AcknowledgeReply, failure.interruptedBy, this.#id);
    }
  }

  #startCall(kind, data, options) {
    const call = new PendingCall(this, this.#lastRequestNumber + 1);
    call._start(this.#connection, kind, this.#id, data, options);
    ++this.#lastRequestNumber;
    return call;
  }
}

module.exports = { Session };
