"use strict";

const { PendingCall } = require("./call");
const { CommandKind } = require("./generated");

class Subscription {
  #connection;
  #id;
  #call = null; // Until a wait has received its notifications.
  #notifications = [];
  #nextIndex = 0;
  #isClosed = false;

  constructor(connection, id) {
    this.#connection = connection;
    this.#id = id;
  }

  async takeNotification(options) {
    options?.signal?.throwIfAborted();
    while (!this.#isClosed && this.#nextIndex === this.#notifications.length) {
      const call = (this.#call ??= PendingCall.startCall(
        this.#connection,
        CommandKind.TakeNotifications,
        this.#id,
      ));
      const event = await call._waitForEvent(options?.signal);
      if (event.failure && !this.#isClosed) {
        throw event.failure;
      }
      // Of several readers, the first takes the call's result.
      if (this.#call === call && !event.failure) {
        this.#call = null;
        this.#notifications = event.notifications;
        this.#nextIndex = 0;
      }
    }
    return this.#isClosed ? null : this.#notifications[this.#nextIndex++];
  }

  async *[Symbol.asyncIterator]() {
    try {
      for (let notification; (notification = await this.takeNotification());) {
        yield notification;
      }
    } finally {
      this.close();
    }
  }

  close() {
    this.#isClosed = true;
    this.#connection.sendCommand(CommandKind.CloseSubscription, 0, this.#id);
  }
}

module.exports = { Subscription };
