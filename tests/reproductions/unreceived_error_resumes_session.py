"""In Java and Node, a strong reward applies behind a lost write before the program gets any error.

Promise: "After a lost or failed write, a session's requests fail until the program has received one
of those errors ... so a call that was cancelled, timed out or never awaited hides none"
(docs/clients.md).

Trigger: a failover loses a causal quest step. The game loop then submits one move per frame and a
strong reward, and waits for all of them only at the end. In Java each future has orTimeout, which
docs/clients.md names as the way to end a wait. In Node each promise has the empty catch that Node
requires of a promise that is awaited later. The control uses plain futures in Java, and submit and
wait in Node.

Cause: the second failure after an interruption acknowledges it, although nobody has received it.
ReplyFuture.deliverOutcome and newIncompleteFuture (clients/java/src/tandemkv/ReplyFuture.java) take
any dependent for a receiver, including the one that orTimeout adds to cancel its timer.
PendingCall.wait (clients/node/lib/call.js) does so at the rejection, which execute starts by
itself.
"""

from clients_support import IS_CONTROL, WriteLoss, read_record, start_small_cluster
from language_support import Program, build_source
from report_support import FaultCluster, report_result

JAVA_SOURCE = """
import java.util.*;
import java.util.concurrent.*;
import tandemkv.*;

class Quest {
  public static void main(String[] arguments) throws Exception {
    boolean hasTimeout = arguments[1].equals("trigger");
    Scanner input = new Scanner(System.in);
    try (Client client = Client.open(arguments[0]).join(); Session session = client.openSession()) {
      session.execute(new Request().setField("player:java", "name", "ada")).join();
      session.flushWrites().join();
      System.out.println("ready");
      input.nextLine();
      session.execute(new Request(Consistency.CAUSAL).setField("player:java", "step", "1")).join();
      System.out.println("written");
      input.nextLine();
      List<CompletableFuture<Reply>> futures = new ArrayList<>();
      for (int frame = 0; frame < 4; ++frame) {
        CompletableFuture<Reply> future = session.execute(frame < 3
            ? new Request(Consistency.CAUSAL).setField("player:java", "position", "" + frame)
            : new Request().setField("player:java", "reward", "sword"));
        futures.add(hasTimeout ? future.orTimeout(30, TimeUnit.SECONDS) : future);
        Thread.sleep(200);
      }
      List<String> outcomes = new ArrayList<>();
      for (CompletableFuture<Reply> future : futures) {
        try {
          future.join();
          outcomes.add("ok");
        } catch (CompletionException exception) {
          TandemKVException failure = (TandemKVException) exception.getCause();
          outcomes.add(failure.getCode() + " lost=" + failure.getLostWrites());
        }
      }
      System.out.println(outcomes);
    }
  }
}
"""

NODE_SOURCE = """
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Request } from "tandemkv";

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const client = await Client.open(process.argv[2]);
const session = client.openSession();
await session.execute(new Request().setField("player:node", "name", "ada"));
await session.flushWrites();
console.log("ready");
await lines.next();
await session.execute(new Request("causal").setField("player:node", "step", "1"));
console.log("written");
await lines.next();
const waits = [];
for (let frame = 0; frame < 4; ++frame) {
  const request = frame < 3
    ? new Request("causal").setField("player:node", "position", String(frame))
    : new Request().setField("player:node", "reward", "sword");
  if (process.argv[3] === "trigger") {
    const promise = session.execute(request);
    promise.catch(() => {});
    waits.push(() => promise);
  } else {
    const call = session.submit(request);
    waits.push(() => call.wait());
  }
  await sleep(200);
}
const outcomes = [];
for (const wait of waits) {
  outcomes.push(await wait().then(
    () => "ok", (error) => `code ${error.code} lost=[${error.lostWrites}]`));
}
console.log(`[${outcomes.join(", ")}]`);
await client.close();
process.exit(0);
"""

with FaultCluster(node_count=3, shard_count=1, failure_timeout="1s") as cluster:
    commands = {
        "java": build_source(cluster, "java", "Quest.java", JAVA_SOURCE),
        "node": build_source(cluster, "node", "quest.mjs", NODE_SOURCE),
    }
    start_small_cluster(cluster)
    mode = "control" if IS_CONTROL else "trigger"
    programs = {
        language: Program(cluster, [*command, cluster.config, mode])
        for language, command in commands.items()
    }
    for program in programs.values():
        program.expect_line("ready")
    loss = WriteLoss(cluster)
    loss.stop_followers()
    for program in programs.values():
        program.resume_program()
    for program in programs.values():
        program.expect_line("written")
    loss.replace_leader()
    wrong_languages = []
    for language, program in programs.items():
        program.resume_program()
        outcomes = program.read_line()
        record = read_record(cluster, f"player:{language}")
        print(f"{language}: outcomes={outcomes} record={record}")
        assert outcomes and b"step" not in record, "the failover has not lost the step"
        if b"reward" in record:
            wrong_languages.append(language)
    report_result(not wrong_languages, f"reward applied without its step in: {wrong_languages}")
