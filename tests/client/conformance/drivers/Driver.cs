// The driver of the C# client. driver.py describes the protocol.
using System;
using System.Collections;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Reflection;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using TandemKV;

internal static class Driver
{
    private static readonly object[] Nothing = { };
    private static readonly Dictionary<string, Session> Sessions = new Dictionary<string, Session>();
    private static readonly Dictionary<string, PendingCall> Calls = new Dictionary<string, PendingCall>();
    private static readonly Dictionary<string, Subscription> Subscriptions = new Dictionary<string, Subscription>();
    private static readonly ConcurrentQueue<object> Reports = new ConcurrentQueue<object>();
    private static Client client;

    private static void Main()
    {
        for (string line; (line = Console.ReadLine()) != null;)
        {
            object response;
            try
            {
                response = RunCommandAsync(line.Split(' ')).GetAwaiter().GetResult();
            }
            catch (TandemKVException failure)
            {
                response = failure;
            }
            catch (OperationCanceledException)
            {
                response = new[] { "cancelled" };
            }
            Console.WriteLine(FormatJson(response));
        }
    }

    private static byte[] ParseBytes(string word) =>
        Enumerable.Range(0, word.Length / 2).Select(index => Convert.ToByte(word.Substring(1 + (2 * index), 2), 16)).ToArray();

    private static string ParseText(string word) => Encoding.UTF8.GetString(ParseBytes(word));

    private static object ParseArgument(string word, Type type, object target)
    {
        string text = word.Substring(1);
        switch (word[0])
        {
            case 's': return (Bytes)ParseText(word);
            case 'x': return (Bytes)ParseBytes(word);
            case 'f': return BitConverter.Int64BitsToDouble(long.Parse(text));
            case 'm': return TimeSpan.FromTicks(long.Parse(text) * TimeSpan.TicksPerMillisecond);
            case 'q': return target;
            case 'r': return text.Split(';').Aggregate((object)Selection.SelectAll(), (selection, call) => InvokeFunction(selection, call.Split(':')));
            default: return type.IsEnum ? Enum.ToObject(type, long.Parse(text)) : Convert.ChangeType(long.Parse(text), type);
        }
    }

    private static object InvokeFunction(object target, string[] words)
    {
        MethodInfo method = target.GetType().GetMethods().Single(candidate =>
            candidate.Name.ToLowerInvariant() == words[0].Replace("_", "") && candidate.GetParameters().Length == words.Length - 1);
        return method.Invoke(target, method.GetParameters()
            .Select((parameter, index) => ParseArgument(words[index + 1], parameter.ParameterType, target)).ToArray());
    }

    private static Request ParseRequest(string[] words) => words.Skip(4).Aggregate(
        new Request(words[3] == "causal" ? Consistency.Causal : Consistency.Strong),
        (request, call) => (Request)InvokeFunction(request, call.Split(',')));

    private static string FormatList(params object[] elements) => "[" + string.Join(",", elements.Select(FormatJson)) + "]";

    private static string FormatJson(object value) =>
        value is Reply reply ? FormatList("ok", reply.RequestNumber, reply.IsRepeat, reply.Results)
        : value is TandemKVException failure ? FormatList("error", failure.Code, Encoding.UTF8.GetBytes(failure.Message),
            failure.RequestNumber, failure.IsRepeat, failure.FailedOperationIndex, failure.IsInterruption, failure.LostWrites)
        : value is Result result ? FormatList(result.Value, result.IsSkipped, result.Elements, result.Fields, result.Items)
        : value is Field field ? FormatList(field.Name, field.Type, field.Value, field.Elements)
        : value is Item item ? FormatList(item.Value, item.Score, item.SequenceNumber)
        : value is Notification next ? FormatList("notification", next.Kind, next.Key, next.Index, next.Changes)
        : value is Change change ? FormatList(change.Kind, change.Field, change.Value, change.Number, change.Score)
        : value is byte[] bytes ? FormatJson(BitConverter.ToString(bytes).Replace("-", ""))
        : value is string text ? "\"" + text + "\""
        : value is IEnumerable list ? FormatList(list.Cast<object>().ToArray())
        : value is double score ? FormatJson(BitConverter.DoubleToInt64Bits(score))
        : value is Enum constant ? constant.ToString("D")
        : value?.ToString().ToLowerInvariant() ?? "null";

    private static object MakeOk(params string[] texts) => new object[]
    {
        "ok", 0, false, texts.Select(text => new object[] { Encoding.UTF8.GetBytes(text), false, Nothing, Nothing, Nothing }),
    };

    private static CancellationToken MakeToken(string milliseconds) =>
        milliseconds == "0" ? new CancellationToken(true) : new CancellationTokenSource(int.Parse(milliseconds)).Token;

    private static void AddReport(string mode, params object[] report)
    {
        if (mode == "close")
        {
            client.Dispose();
        }
        Reports.Enqueue(report);
        if (mode == "throw")
        {
            throw new InvalidOperationException("callback failure");
        }
    }

    private static ClientOptions ParseOptions(string[] words)
    {
        var options = new ClientOptions
        {
            DefaultTimeout = TimeSpan.FromMilliseconds(long.Parse(words[2])),
            MaxPendingRequestCount = int.Parse(words[3]),
            CredentialsDirectory = ParseText(words[4]),
        };
        string mode = words[5];
        if (mode != "none")
        {
            options.OnLostWrites = (session, lostWrites) => AddReport(mode, "lost", session, lostWrites);
            options.OnResolved = (session, reply, failure) => AddReport(mode, "resolved", session, (object)reply ?? failure);
            options.OnWarning = message => AddReport(mode, "warning", Encoding.UTF8.GetBytes(message));
        }
        return options;
    }

    private static long AddSession(Session session) => (Sessions[session.Id.ToString()] = session).Id;

    private static async Task<object> RunCommandAsync(string[] words)
    {
        switch (words[0])
        {
            case "open":
                client = await Client.OpenAsync(ParseText(words[1]), ParseOptions(words));
                return MakeOk();
            case "open_session": return AddSession(client.OpenSession());
            case "import_session": return AddSession(await client.ImportSessionAsync(ParseText(words[1])));
            case "close_session":
                Sessions[words[1]].Dispose();
                return null;
            case "submit": return (Calls[words[1]] = Sessions[words[2]].Submit(ParseRequest(words))).RequestNumber;
            case "wait": return await Calls[words[1]].WaitAsync(MakeToken(words[2]));
            case "execute": return await Sessions[words[1]].ExecuteAsync(ParseRequest(words), MakeToken(words[2]));
            case "flush":
                await Sessions[words[1]].FlushWritesAsync();
                return MakeOk();
            case "export": return MakeOk(await Sessions[words[1]].ExportTokenAsync());
            case "metrics": return MakeOk(await client.FormatMetricsAsync());
            case "subscribe":
                Subscriptions[words[1]] = client.SubscribeKey(ParseBytes(words[2]));
                return null;
            case "unsubscribe":
                Subscriptions[words[1]].Dispose();
                return null;
            case "next":
                IAsyncEnumerator<Notification> enumerator = Subscriptions[words[1]].GetAsyncEnumerator(MakeToken(words[2]));
                return await enumerator.MoveNextAsync() ? enumerator.Current : null;
            case "reports": return Reports;
            case "close":
                await client.DisposeAsync();
                return null;
            default: return await TimeSessionsAsync(words);
        }
    }

    private static async Task<object> TimeSessionsAsync(string[] words)
    {
        byte[] value = Encoding.UTF8.GetBytes(new string('x', int.Parse(words[2])));
        long deadline = Stopwatch.GetTimestamp() + (long.Parse(words[3]) * Stopwatch.Frequency / 1000);
        var latencies = new List<long>();
        long[] counts = await Task.WhenAll(Enumerable.Range(0, int.Parse(words[1]))
            .Select(index => TimeSessionAsync("{" + words[4] + ":" + index + "}", value, deadline, index == 0 ? latencies : null)));
        latencies.Sort();
        return new[] { counts.Sum(), (long)(1e9 * latencies[latencies.Count / 2] / Stopwatch.Frequency) };
    }

    private static async Task<long> TimeSessionAsync(string key, byte[] value, long deadline, List<long> latencies)
    {
        long count = 0;
        using (Session session = client.OpenSession())
        {
            for (long start; (start = Stopwatch.GetTimestamp()) < deadline; ++count)
            {
                if (count % 20 == 19)
                {
                    await session.ExecuteAsync(new Request().IncrementField(key, "coins", 1).SetIdempotencyKey(key + count, TimeSpan.FromSeconds(10)));
                }
                else if (count % 2 == 0)
                {
                    await session.ExecuteAsync(new Request(Consistency.Causal).SetField(key, "value", value));
                }
                else if (!AreEqual((await session.ExecuteAsync(new Request(Consistency.Causal).GetField(key, "value"))).Results[0].Value, value))
                {
                    throw new InvalidOperationException("wrong value");
                }
                latencies?.Add(Stopwatch.GetTimestamp() - start);
            }
        }
        return count;
    }

    private static bool AreEqual(byte[] left, byte[] right) => new ReadOnlySpan<byte>(left).SequenceEqual(new ReadOnlySpan<byte>(right));
}
