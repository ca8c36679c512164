// Checks when a task delivers an interruption. The credentials make every write fail.
using System;
using System.Threading;
using System.Threading.Tasks;
using TandemKV;

internal static class Delivery
{
    private static readonly Request Write = new Request().DeleteRecord("quest");
    private static readonly Request Read = new Request().GetRecord("quest");

    private static void Main(string[] arguments)
    {
        var options = new ClientOptions { DefaultTimeout = TimeSpan.FromMinutes(1), CredentialsDirectory = arguments[1] };
        using (Client client = Client.OpenAsync(arguments[0], options).Result)
        {
            CheckMissingWaits(client.OpenSession(), CancellationToken.None);
            CheckMissingWaits(client.OpenSession(), new CancellationTokenSource().Token);
            CheckDelivery(client.OpenSession(), task => task.GetAwaiter().GetResult());
            if (Type.GetType("Mono.Runtime") == null)
            {
                CheckDelivery(client.OpenSession(), task => task.Wait());
            }
            CheckDelivery(client.OpenSession(), task => Task.WhenAll(task).GetAwaiter().GetResult());
            CheckDelivery(client.OpenSession(), task => task.ContinueWith(done => done.Exception.ToString()).Wait());
            CheckDelivery(client.OpenSession(), task => task.ContinueWith(done => GetFailure(done).Code).Wait());
        }
        Console.WriteLine("passed");
    }

    private static void Check(bool condition, string description)
    {
        if (!condition)
        {
            throw new InvalidOperationException(description);
        }
    }

    // WhenAny, like a timeout, gives the program no exception.
    private static Task WaitUntilCompleted(Task task) => Task.WhenAny(task).Result;

    private static TandemKVException GetFailure(Task task) => (TandemKVException)WaitUntilCompleted(task).Exception?.InnerException;

    private static void CheckMissingWaits(Session session, CancellationToken token)
    {
        foreach (Func<Task> startCall in new Func<Task>[] {
            () => session.ExecuteAsync(Write, token), () => session.ExecuteAsync(Read, token), () => session.FlushWritesAsync(token),
            () => session.ExportTokenAsync(token), () => session.ExecuteAsync(Read, token) })
        {
            Check(WaitUntilCompleted(startCall()).IsFaulted, "a request has run before the first wait");
        }
        Check(GetFailure(session.ExecuteAsync(Read, token)).IsInterruption, "an unread error was delivered");
        session.ExecuteAsync(Read, token).Wait();
    }

    private static void CheckDelivery(Session session, Action<Task> wait)
    {
        try
        {
            wait(session.ExecuteAsync(Write));
        }
        catch (Exception exception) when (exception is TandemKVException || exception is AggregateException)
        {
            // The program need not read an exception that it has caught.
        }
        Check(GetFailure(session.ExecuteAsync(Read)) == null, "a received error was not delivered");
    }
}
