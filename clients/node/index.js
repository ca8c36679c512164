"use strict";

// index.d.ts documents these.
const { Client } = require("./lib/client");
const { TandemKVError } = require("./lib/decoder");
const {
  ChangeKind,
  Direction,
  ErrorCode,
  FieldType,
  NotificationKind,
  OperationKind,
  ScoreFlag,
} = require("./lib/generated");
const { Range } = require("./lib/range");
const { Request } = require("./lib/request");

module.exports = {
  ChangeKind,
  Client,
  Direction,
  ErrorCode,
  FieldType,
  NotificationKind,
  OperationKind,
  Range,
  Request,
  ScoreFlag,
  TandemKVError,
};
