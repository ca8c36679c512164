using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    /// <summary>A submitted request.</summary>
    public sealed class PendingCall
    {
        private readonly Session session; // Null for a call of the client.
        private readonly TaskCompletionSource<Event> arrival =
            new TaskCompletionSource<Event>(TaskCreationOptions.RunContinuationsAsynchronously);

        internal PendingCall(Session session)
        {
            this.session = session;
        }

        /// <summary>Names the request in reports of lost and resolved writes.</summary>
        public long RequestNumber { get; internal set; }

        /// <summary>The reply has arrived, so that <see cref="WaitAsync"/> completes at once.</summary>
        public bool HasReply => arrival.Task.IsCompleted;

        /// <summary>
        /// Returns the reply or throws <see cref="TandemKVException"/>. It can be called again. The task
        /// completes on the caller's synchronization context, so do not block that context on it.
        /// </summary>
        public async Task<Reply> WaitAsync(CancellationToken cancellationToken = default(CancellationToken))
        {
            // On another thread, the delivery would let requests run before the game loop has the failure.
            Event result = await WaitForEventAsync(cancellationToken);
            if (result.Failure != null && result.Failure.InterruptedBy != 0)
            {
                session.DeliverFailure(result.Failure);
            }
            return result.Reply ?? throw result.Failure;
        }

        internal Task<Event> WaitForEventAsync(CancellationToken cancellationToken) =>
            cancellationToken.CanBeCanceled ? WaitOrCancelAsync(cancellationToken) : arrival.Task;

        // Needs the connection's lock.
        internal void Complete(Event result)
        {
            if (result.Failure != null && result.Failure.InterruptedBy != 0 && result.Failure.InterruptedBy == RequestNumber)
            {
                session.AddInterruption(RequestNumber, result.LostWrites);
            }
            arrival.SetResult(result);
        }

        private async Task<Event> WaitOrCancelAsync(CancellationToken cancellationToken)
        {
            cancellationToken.ThrowIfCancellationRequested();
            var cancellation = new TaskCompletionSource<Event>();
            using (cancellationToken.Register(() => cancellation.TrySetCanceled(cancellationToken)))
            {
                Task<Event> first = await Task.WhenAny(arrival.Task, cancellation.Task).ConfigureAwait(false);
                return await first.ConfigureAwait(false);
            }
        }
    }
}
