// .ci/check-clients checks this file against the declarations of the Node client.
import {
  Client,
  Direction,
  ErrorCode,
  Range,
  Request,
  ScoreFlag,
  TandemKVError,
} from "../../../../clients/node";

export async function useClient(signal: AbortSignal): Promise<bigint | null> {
  const client = await Client.open("kv1:7400", { onLostWrites: (id, lost) => id + lost.length });
  const request = new Request("causal")
    .setScore("board", "scores", Buffer.from("ada"), 1.5, ScoreFlag.IfGreater | ScoreFlag.IfPresent)
    .getRange(
      "board",
      "scores",
      Range.selectAll().withDirection(Direction.Descending).withLimit(10n),
    )
    .setTimeout(100);
  // @ts-expect-error A value is no number.
  request.setField("player", "coins", 1);
  for await (const notification of client.subscribeKey("player")) {
    notification.changes.map((change) => change.field.toString());
  }
  try {
    return (await client.openSession().execute(request, { signal })).results[0].getInteger();
  } catch (error) {
    return error instanceof TandemKVError && error.code === ErrorCode.RolledBack ? 0n : null;
  }
}
