using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    /// <summary>
    /// One causal order. Its requests run one at a time, in the order of the calls. A cancellation ends
    /// only the wait, so the request may still be applied. Thread-safe.
    /// </summary>
    public sealed class Session : IDisposable
    {
        private const int MaxUndeliveredFailureCount = 64;

        private readonly Connection connection;
        private long lastRequestNumber;

        // The lost writes of each interruption that the program has not received, by request number.
        private Dictionary<long, long[]> interruptions;

        // The first failure since the last delivery, and the latest ones. Null if there is none.
        private List<TandemKVException> undeliveredFailures;

        internal Session(Connection connection, long id)
        {
            this.connection = connection;
            Id = id;
        }

        /// <summary>Names the session in the client's callbacks.</summary>
        public long Id { get; }

        /// <summary>Calls <see cref="Submit"/> and <see cref="PendingCall.WaitAsync"/>.</summary>
        public Task<Reply> ExecuteAsync(Request request, CancellationToken cancellationToken = default(CancellationToken)) =>
            Submit(request).WaitAsync(cancellationToken);

        /// <summary>Queues a copy of request, and does not block.</summary>
        public PendingCall Submit(Request request)
        {
            bool isCausal = (request ?? throw new ArgumentNullException(nameof(request))).Consistency == Consistency.Causal;
            return StartCall(isCausal ? CommandKind.CausalRequest : CommandKind.StrongRequest, request.Options,
                request.Operations.Content);
        }

        /// <summary>Completes when the session's earlier writes are committed.</summary>
        public Task FlushWritesAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            StartCall(CommandKind.Flush).WaitAsync(cancellationToken);

        /// <summary>Flushes, and returns a token with which another client continues the session.</summary>
        public Task<string> ExportTokenAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            StartCall(CommandKind.Export).WaitForTextAsync(cancellationToken);

        /// <summary>Frees the session. Its submitted requests still finish.</summary>
        public void Dispose() => connection.SendCommand(CommandKind.CloseSession, Id);

        // Needs the connection's lock.
        internal void AddFailure(TandemKVException failure, long[] lostWrites)
        {
            if (failure.InterruptedBy == failure.RequestNumber)
            {
                interruptions = interruptions ?? new Dictionary<long, long[]>();
                interruptions[failure.RequestNumber] = lostWrites;
            }
            if (interruptions.ContainsKey(failure.InterruptedBy))
            {
                undeliveredFailures = undeliveredFailures ?? new List<TandemKVException>();
                if (undeliveredFailures.Count == MaxUndeliveredFailureCount)
                {
                    undeliveredFailures.RemoveAt(1);
                }
                undeliveredFailures.Add(failure);
            }
        }

        // The first failure that the program receives reports an interruption. Requests run again only
        // after that, so a cancelled or missing wait hides none.
        internal void DeliverFailure(TandemKVException failure)
        {
            lock (connection.StateLock)
            {
                AppendAcknowledgement(failure);
            }
            connection.SubmitCommands();
        }

        // This and the next need the connection's lock.
        private void AppendAcknowledgement(TandemKVException failure)
        {
            if (interruptions.Remove(failure.InterruptedBy, out long[] lostWrites))
            {
                failure.MarkAsInterruption(lostWrites);
                connection.AppendCommand(CommandKind.AcknowledgeReply, failure.InterruptedBy, Id);
                undeliveredFailures = interruptions.Count == 0 ? null : undeliveredFailures;
            }
        }

        // Only an exception that an await has thrown has a stack trace.
        private void DeliverThrownFailures()
        {
            undeliveredFailures?.FindAll(failure => failure.StackTrace != null).ForEach(AppendAcknowledgement);
        }

        private PendingCall StartCall(CommandKind kind,
            ArraySegment<byte> options = default(ArraySegment<byte>), ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            var call = new PendingCall(this);
            lock (connection.StateLock)
            {
                DeliverThrownFailures();
                connection.AppendCall(call, kind, Id, options, data);
                call.RequestNumber = ++lastRequestNumber;
            }
            connection.SubmitCommands();
            return call;
        }
    }
}
