using System;
using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    /// <summary>A submitted request.</summary>
    public sealed class PendingCall
    {
        private readonly Session session; // Null for a call of the client.

        // This class never awaits the task, since throwing its exception delivers an interruption.
        private readonly TaskCompletionSource<Reply> outcome =
            new TaskCompletionSource<Reply>(TaskCreationOptions.RunContinuationsAsynchronously);

        internal PendingCall(Session session)
        {
            this.session = session;
        }

        /// <summary>Names the request in reports of lost and resolved writes.</summary>
        public long RequestNumber { get; internal set; }

        /// <summary>The reply has arrived, so that <see cref="WaitAsync"/> completes at once.</summary>
        public bool HasReply => outcome.Task.IsCompleted;

        // Valid after the reply.
        internal Notification[] Notifications { get; private set; }

        /// <summary>Returns the reply or throws <see cref="TandemKVException"/>. It can be called again.</summary>
        public Task<Reply> WaitAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            cancellationToken.CanBeCanceled ? WaitOrCancelAsync(cancellationToken).Unwrap() : outcome.Task;

        internal Task<string> WaitForTextAsync(CancellationToken cancellationToken) =>
            ConvertToTextAsync(WaitAsync(cancellationToken)).Unwrap();

        // Needs the connection's lock.
        internal void RecordInterruption(Event result)
        {
            if (result.Failure != null && result.Failure.InterruptedBy != 0)
            {
                result.Failure.InterruptedSession = session;
                session.AddFailure(result.Failure, result.LostWrites);
            }
        }

        internal void Complete(Event result)
        {
            Notifications = result.Notifications;
            if (result.Failure == null)
            {
                outcome.SetResult(result.Reply);
                return;
            }
            outcome.SetException(result.Failure);
            // A call needs no wait, so this keeps it out of TaskScheduler.UnobservedTaskException.
            GC.KeepAlive(outcome.Task.Exception);
        }

        private static async Task<Task<string>> ConvertToTextAsync(Task<Reply> reply)
        {
            await Task.WhenAny(reply).ConfigureAwait(false);
            return reply.IsFaulted ? Task.FromException<string>(reply.Exception.InnerException)
                : Task.FromResult(reply.GetAwaiter().GetResult().Results[0].GetText());
        }

        private async Task<Task<Reply>> WaitOrCancelAsync(CancellationToken cancellationToken)
        {
            cancellationToken.ThrowIfCancellationRequested();
            var cancellation = new TaskCompletionSource<Reply>();
            using (cancellationToken.Register(() => cancellation.TrySetCanceled(cancellationToken)))
            {
                return await Task.WhenAny(outcome.Task, cancellation.Task).ConfigureAwait(false);
            }
        }
    }
}
