// Checks what only the C# client has. test_languages.py runs it.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using TandemKV;

internal static class Checks
{
    private static void Main(string[] arguments)
    {
        var warning = new TaskCompletionSource<string>(TaskCreationOptions.RunContinuationsAsynchronously);
        var options = new ClientOptions
        {
            DefaultTimeout = TimeSpan.FromMinutes(1),
            MaxPendingRequestCount = 8,
            BatchInterval = TimeSpan.Zero,
            SlowRequestThreshold = TimeSpan.FromTicks(1),
            UseWitnesses = false,
            UsesReservedConnections = true,
            OnWarning = message => warning.TrySetResult(message),
        };
        CheckException<OperationCanceledException>(() => Wait(Client.OpenAsync(arguments[0], options, new CancellationToken(true))));
        using (Client client = Wait(Client.OpenAsync(arguments[0], options)))
        {
            CheckInvalidArguments(client.OpenSession());
            CheckConcurrentSubmissions(client.OpenSession());
            CheckDeliveryOnGameLoop(client.OpenSession());
            CheckSelectionCopiesBuffers(client.OpenSession());
            warning.Task.Wait();
        }
        CheckAsyncCallbacks(arguments[0]);
        for (int round = 0; round < 20; ++round)
        {
            CheckCallsDuringClose(Wait(Client.OpenAsync(arguments[0])));
        }
        Console.WriteLine("passed");
    }

    private static TResult Wait<TResult>(Task<TResult> task) => task.GetAwaiter().GetResult();

    private static void Check(bool condition, string description)
    {
        if (!condition)
        {
            throw new InvalidOperationException(description);
        }
    }

    private static TException CheckException<TException>(Action action) where TException : Exception
    {
        try
        {
            action();
        }
        catch (TException exception)
        {
            return exception;
        }
        throw new InvalidOperationException($"there was no {typeof(TException)}");
    }

    private static void CheckInvalidArguments(Session session)
    {
        Request request = new Request().SetField("csharp:kept", "a", new ArraySegment<byte>(new byte[] { 48, 49, 50 }, 1, 1));
        CheckException<ArgumentNullException>(() => request.SetField("csharp:kept", "a", (byte[])null));
        CheckException<ArgumentNullException>(() => request.RemoveRange("csharp:kept", "a", null));
        CheckException<ArgumentException>(() => request.DeleteField("csharp:kept", "\ud800"));
        CheckException<ArgumentException>(() => request.SetIdempotencyKey("\ud800"));
        request.GetField("csharp:kept", "a").SetExpiry("csharp:kept", TimeSpan.FromTicks(1)).GetTimeToLive("csharp:kept");
        Reply reply = Wait(session.ExecuteAsync(request));
        Check(reply.Results.Count == 4 && reply.Results[1].GetText() == "1", "a refused operation has remained");
        Check(reply.Results[3].GetInteger() == 1, "a time to live was rounded to 0");
        CheckException<TandemKVException>(() => Wait(session.ExecuteAsync(new Request().SetExpiry("csharp:kept", TimeSpan.FromTicks(-1)))));
    }

    private static void CheckSelectionCopiesBuffers(Session session)
    {
        byte[] buffer = { (byte)'a' };
        Selection selection = Selection.SelectNames(buffer, buffer);
        buffer[0] = (byte)'b';
        Reply reply = Wait(session.ExecuteAsync(new Request().SetField("csharp:range", "a", "1")
            .GetFieldRange("csharp:range", "", selection)));
        Check(reply.Results[1].Fields.Count == 1, "the selection has changed with its buffer");
    }

    // The close waits for the callback, whose exception must not end the process.
    private static void CheckAsyncCallbacks(string config)
    {
        var start = new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
        int runningCount = 0;
        Client client = Wait(Client.OpenAsync(config, new ClientOptions
        {
            DefaultTimeout = TimeSpan.FromMinutes(1),
            SlowRequestThreshold = TimeSpan.FromTicks(1),
            OnWarning = async message =>
            {
                Interlocked.Increment(ref runningCount);
                start.TrySetResult(true);
                await Task.Yield();
                Interlocked.Decrement(ref runningCount);
                throw new InvalidOperationException("expected by the test");
            },
        }));
        Wait(client.OpenSession().ExecuteAsync(new Request().GetRecord("csharp:absent")));
        start.Task.Wait();
        client.Dispose();
        SpinWait.SpinUntil(() => Volatile.Read(ref runningCount) == 0);
    }

    private static void CheckCallsDuringClose(Client client)
    {
        Request request = new Request(Consistency.Causal).GetRecord("csharp:absent");
        Session session = client.OpenSession();
        var calls = new List<PendingCall>();
        for (Task closure = client.DisposeAsync().AsTask(); !closure.IsCompleted && calls.Count < 100000;)
        {
            calls.Add(session.Submit(request));
        }
        client.Dispose();
        Check(calls.All(call => call.HasReply), "a call during the close has no reply");
    }

    // The sum of an increment is its request number only if the submissions keep their order.
    private static void CheckConcurrentSubmissions(Session session)
    {
        Request request = new Request(Consistency.Causal).IncrementField("csharp:count", "count", 1);
        Task.WaitAll(Enumerable.Range(0, 8).Select(index => Task.Run(async () =>
        {
            for (int count = 0; count < 200; ++count)
            {
                PendingCall call = session.Submit(request);
                Check((await call.WaitAsync()).Results[0].GetInteger() == call.RequestNumber, "requests ran out of order");
            }
        })).ToArray());
    }

    // A request must fail until the game loop has run the continuation that gets the interruption.
    private static void CheckDeliveryOnGameLoop(Session session)
    {
        Request step = new Request().IncrementField("csharp:quest", "step", 1);
        var gameLoop = new GameLoop();
        SynchronizationContext.SetSynchronizationContext(gameLoop);
        Task<Reply>[] steps = null;
        // The requests exceed MaxPendingRequestCount, unless this thread is slower than the cluster.
        while (steps == null || !steps.Any(task => task.IsFaulted))
        {
            steps = Enumerable.Range(0, 100).Select(async index => await session.ExecuteAsync(step)).ToArray();
            bool wasDelivered = steps.Any(task => task.IsFaulted);
            SpinWait.SpinUntil(() => gameLoop.Continuations.Count == steps.Count(task => !task.IsCompleted));
            PendingCall reward = session.Submit(new Request().IncrementField("csharp:quest", "reward", 1));
            SpinWait.SpinUntil(() => reward.HasReply);
            while (gameLoop.Continuations.TryDequeue(out Action continuation))
            {
                continuation();
            }
            Task<Reply> outcome = reward.WaitAsync();
            if (wasDelivered)
            {
                steps = null;
            }
            else
            {
                Check(outcome.IsFaulted == steps.Any(task => task.IsFaulted), "the reward has run before the delivery");
            }
        }
        SynchronizationContext.SetSynchronizationContext(null);
        Wait(session.ExecuteAsync(step));
    }

    private sealed class GameLoop : SynchronizationContext
    {
        public ConcurrentQueue<Action> Continuations { get; } = new ConcurrentQueue<Action>();

        public override void Post(SendOrPostCallback callback, object state) => Continuations.Enqueue(() => callback(state));
    }
}
