using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    /// <summary>
    /// The committed changes of a record, in order, for one reader at a time. A cancelled wait loses
    /// none, and a new enumeration continues where the last one ended.
    /// </summary>
    public sealed class Subscription : IAsyncEnumerable<Notification>, IDisposable
    {
        private readonly Connection connection;
        private readonly long id;
        private PendingCall call;
        private Notification[] notifications = Array.Empty<Notification>();
        private int nextIndex;
        private int readerCount;
        private volatile bool isDisposed;

        internal Subscription(Connection connection, long id)
        {
            this.connection = connection;
            this.id = id;
        }

        /// <summary>
        /// Returns the next notification, or null after <see cref="Dispose"/>. Throws
        /// <see cref="TandemKVException"/> if the subscription has failed.
        /// </summary>
        public async Task<Notification> TakeNotificationAsync(CancellationToken cancellationToken = default(CancellationToken))
        {
            cancellationToken.ThrowIfCancellationRequested();
            if (Interlocked.Exchange(ref readerCount, 1) != 0)
            {
                throw new InvalidOperationException("another call waits for this subscription");
            }
            try
            {
                if (nextIndex == notifications.Length && !isDisposed)
                {
                    call = call ?? connection.StartCall(CommandKind.TakeNotifications, id);
                    await call.WaitAsync(cancellationToken).ConfigureAwait(false);
                    notifications = call.Notifications;
                    call = null;
                    nextIndex = 0;
                }
                return isDisposed ? null : notifications[nextIndex++];
            }
            catch (TandemKVException) when (isDisposed)
            {
                return null;
            }
            finally
            {
                Volatile.Write(ref readerCount, 0);
            }
        }

        public IAsyncEnumerator<Notification> GetAsyncEnumerator(CancellationToken cancellationToken = default(CancellationToken)) =>
            new Enumerator(this, cancellationToken);

        /// <summary>Ends the subscription, and any enumeration of it.</summary>
        public void Dispose()
        {
            isDisposed = true;
            connection.SendCommand(CommandKind.CloseSubscription, id);
        }

        // Mono's compiler has no asynchronous iterators.
        private sealed class Enumerator : IAsyncEnumerator<Notification>
        {
            private readonly Subscription subscription;
            private readonly CancellationToken cancellationToken;

            public Enumerator(Subscription subscription, CancellationToken cancellationToken)
            {
                this.subscription = subscription;
                this.cancellationToken = cancellationToken;
            }

            public Notification Current { get; private set; }

            public ValueTask<bool> MoveNextAsync() => new ValueTask<bool>(TakeNextAsync());

            public ValueTask DisposeAsync() => default(ValueTask);

            private async Task<bool> TakeNextAsync()
            {
                Current = await subscription.TakeNotificationAsync(cancellationToken).ConfigureAwait(false);
                return Current != null;
            }
        }
    }
}
