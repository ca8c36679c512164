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
        private readonly Connection connection;
        private long lastRequestNumber;

        // The lost writes of each interruption that no wait has reported, by request number.
        private Dictionary<long, long[]> interruptions;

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
        public async Task<string> ExportTokenAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            (await StartCall(CommandKind.Export).WaitAsync(cancellationToken)).Results[0].GetText();

        /// <summary>Frees the session. Its submitted requests still finish.</summary>
        public void Dispose() => connection.SendCommand(CommandKind.CloseSession, Id);

        // Needs the connection's lock.
        internal void AddInterruption(long requestNumber, long[] lostWrites)
        {
            interruptions = interruptions ?? new Dictionary<long, long[]>();
            interruptions[requestNumber] = lostWrites;
        }

        // The first failure that the program receives reports an interruption. Requests run again only
        // after that, so a cancelled or missing wait hides none.
        internal void DeliverFailure(TandemKVException failure)
        {
            lock (connection.StateLock)
            {
                if (interruptions.Remove(failure.InterruptedBy, out long[] lostWrites))
                {
                    failure.IsInterruption = true;
                    failure.LostWrites = lostWrites;
                    connection.AppendCommand(CommandKind.AcknowledgeReply, failure.InterruptedBy, Id);
                }
            }
            connection.SubmitCommands();
        }

        private PendingCall StartCall(CommandKind kind,
            ArraySegment<byte> options = default(ArraySegment<byte>), ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            var call = new PendingCall(this);
            lock (connection.StateLock)
            {
                connection.AppendCall(call, kind, Id, options, data);
                call.RequestNumber = ++lastRequestNumber;
            }
            connection.SubmitCommands();
            return call;
        }
    }
}
