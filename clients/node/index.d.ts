/// <reference types="node" />

import {
  ChangeKind,
  Direction,
  ErrorCode,
  FieldType,
  NotificationKind,
  OperationKind,
  RequestBuilder,
} from "./lib/generated";

export {
  ChangeKind,
  Direction,
  ErrorCode,
  FieldType,
  NotificationKind,
  OperationKind,
  ScoreFlag,
} from "./lib/generated";

/** A string is encoded as UTF-8. */
export type Bytes = string | Uint8Array;
/** A number must be a safe integer, and a bigint must fit 64 bits. */
export type Integer = number | bigint;

export interface WaitOptions {
  /** Ends only the wait, so a request may still be applied. */
  signal?: AbortSignal;
}

/**
 * The callbacks run one at a time, and a promise that one returns is awaited. If one throws, its
 * report goes to standard error.
 */
export interface ClientOptions extends WaitOptions {
  /** Of a request, with every wait. Default: 2000. */
  defaultTimeoutMs?: number;
  /** Further requests fail with ErrorCode.Overloaded. */
  maxPendingRequestCount?: number;
  /** Holds this client's certificate and key, for TLS. */
  credentialsDirectory?: string;
  /** The longest wait of a request for its batch. */
  batchIntervalMs?: number;
  /** Slower requests are warnings. */
  slowRequestThresholdMs?: number;
  /** If false, strong writes complete when they commit. */
  useWitnesses?: boolean;
  /** For an operator's tools. */
  usesReservedConnections?: boolean;
  /** Gets the causal writes that a failover has lost. Without it, a loss is a warning. */
  onLostWrites?(sessionId: number, requestNumbers: readonly number[]): unknown;
  /** Gets the outcome of a request that failed with ErrorCode.Indeterminate. */
  onResolved?(sessionId: number, outcome: Reply | TandemKVError): unknown;
  /** Gets the lines that otherwise go to standard error. */
  onWarning?(message: string): unknown;
}

/** The connection of one process to a cluster. Only its pending calls keep the process running. */
export class Client {
  private constructor();
  /** config is a list of node addresses, such as "kv1:7400,kv2:7400", or a configuration file. */
  static open(config: string, options?: ClientOptions): Promise<Client>;
  /** Begins a causal order of requests, normally one player's. */
  openSession(): Session;
  /** Continues the session that has exported token. */
  importSession(token: string, options?: WaitOptions): Promise<Session>;
  subscribeKey(key: Bytes): Subscription;
  /** Yields this client's metrics in the Prometheus text format. */
  formatMetrics(options?: WaitOptions): Promise<string>;
  /**
   * Fails unanswered and later calls, waits up to 2 s for causal writes, and reports those that are
   * lost or unconfirmed.
   */
  close(): Promise<void>;
}

/** One causal order. Its requests run one at a time, in the order of the calls. */
export interface Session {
  /** Names the session in the client's callbacks. */
  readonly id: number;
  /** Calls submit and wait. */
  execute(request: Request, options?: WaitOptions): Promise<Reply>;
  /** Queues a copy of request. */
  submit(request: Request): PendingCall;
  /** Resolves when the session's earlier writes are committed. */
  flushWrites(options?: WaitOptions): Promise<void>;
  /** Flushes, and yields a token with which another client continues the session. */
  exportToken(options?: WaitOptions): Promise<string>;
  /** Frees the session. Its submitted requests still finish. */
  close(): void;
}

export interface PendingCall {
  /** Names the request in reports of lost and resolved writes. */
  readonly requestNumber: number;
  readonly hasReply: boolean;
  /** Rejects with a TandemKVError, or the signal's reason. It can be called again. */
  wait(options?: WaitOptions): Promise<Reply>;
}

/** The committed changes of a record, in order. The end of a `for await` loop closes it. */
export interface Subscription extends AsyncIterable<Notification> {
  /** Yields null after close, and rejects after a failure. An aborted wait loses nothing. */
  takeNotification(options?: WaitOptions): Promise<Notification | null>;
  close(): void;
}

/** Operations that run in order and take effect all together or not at all. */
export class Request extends RequestBuilder {
  constructor(consistency?: "strong" | "causal");
  /** Overrides the client's default timeout. */
  setTimeout(timeoutMs: number): this;
  /** Names a contended key, whose shard takes no lock unless several are contended. */
  setDecider(key: Bytes): this;
  /**
   * Makes the store keep the outcome under key, by default for 24 hours. A repeat from any process
   * gets that outcome, and has no effect.
   */
  setIdempotencyKey(key: Bytes, timeToLiveMs?: number): this;
  /** Adds any operation. A false condition skips skipCount operations, if that is not 0. */
  addOperation(
    kind: OperationKind,
    key: Bytes,
    field: Bytes,
    value: Bytes,
    integer: Integer,
    skipCount: number,
  ): this;
  /** Adds the operations of other, but none of its options. */
  addOperations(other: Request): this;
}

/**
 * An immutable selection of a collection's items, or of a record's fields. The inclusive bounds
 * apply first. Then, in the direction, the cursor, the offset and the limit do.
 */
export class Range {
  private constructor();
  static selectAll(): Range;
  /** Counts from 0 in the direction. A negative index counts from the other end. */
  static selectIndexes(firstIndex: Integer, lastIndex: Integer): Range;
  static selectSequenceNumbers(minimum: Integer, maximum?: Integer): Range;
  static selectScores(minimum: number, maximum: number): Range;
  static selectNames(minimum: Bytes, maximum: Bytes): Range;
  static selectNamesFrom(minimum: Bytes): Range;
  excludeMinimum(): Range;
  excludeMaximum(): Range;
  withDirection(direction: Direction): Range;
  /** Continues after the page whose result has this value. */
  withCursor(cursor: Bytes): Range;
  withOffset(itemCount: Integer): Range;
  withLimit(itemCount: Integer): Range;
  /** Makes a removal delete a list that it empties. */
  deleteEmptyList(): Range;
}

export interface Reply {
  readonly requestNumber: number;
  /** One per operation. */
  readonly results: readonly Result[];
  /** A strong write completed through the witnesses. */
  readonly usedFastPath: boolean;
  /** The results are those of an earlier request with the idempotency key. */
  readonly isRepeat: boolean;
}

export interface Result {
  /** Null if it is absent. An integer is decimal text. */
  readonly value: Buffer | null;
  readonly isSkipped: boolean;
  readonly elements: readonly Buffer[];
  readonly fields: readonly Field[];
  readonly items: readonly Item[];
  /** Returns the value as UTF-8 text. */
  getText(): string | null;
  /** Returns the value as an integer. Throws for other text. */
  getInteger(): bigint | null;
}

/** A field of a record. A list has elements, and the value of a set is its size. */
export interface Field {
  readonly name: Buffer;
  readonly type: FieldType;
  readonly value: Buffer;
  readonly elements: readonly Buffer[];
}

/** A member of a set or sorted set, or an element of a list. */
export interface Item {
  readonly value: Buffer;
  readonly score: number;
  readonly sequenceNumber: bigint;
}

/** After Subscribed and Gap, read the record. */
export interface Notification {
  readonly kind: NotificationKind;
  readonly key: Buffer;
  /** In the log of the key's shard. */
  readonly index: number;
  readonly changes: readonly Change[];
}

/** One step of a write. */
export interface Change {
  readonly kind: ChangeKind;
  readonly field: Buffer;
  readonly value: Buffer;
  readonly integer: bigint;
  readonly score: number;
}

/** A failed call. Only with ErrorCode.Indeterminate may it be applied. */
export class TandemKVError extends Error {
  private constructor();
  readonly code: ErrorCode;
  /** 0 unless a session has numbered the call. */
  readonly requestNumber: number;
  /** For ErrorCode.ConditionFailed. */
  readonly failedOperationIndex: number;
  /** The error is that of an earlier request with the idempotency key. */
  readonly isRepeat: boolean;
  /** The request whose failure interrupted the session, or 0. */
  readonly interruptedBy: number;
  /**
   * This error reports the interruption: every request that the session has submitted since
   * interruptedBy fails too, and later ones run.
   */
  readonly isInterruption: boolean;
  /** If isInterruption: the request numbers of lost causal writes. */
  readonly lostWrites: readonly number[];
}
