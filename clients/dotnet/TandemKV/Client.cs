using System;
using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    /// <summary>The connection of one process to a cluster. Thread-safe.</summary>
    public sealed class Client : IDisposable, IAsyncDisposable
    {
        private readonly Connection connection;
        private long lastSessionId;
        private long lastSubscriptionId;

        private Client(Connection connection)
        {
            this.connection = connection;
        }

        /// <summary>
        /// Connects to a cluster. config is a list of node addresses, such as "kv1:7400,kv2:7400", or the
        /// path of the cluster's configuration file.
        /// </summary>
        public static async Task<Client> OpenAsync(string config, ClientOptions options = null,
            CancellationToken cancellationToken = default(CancellationToken))
        {
            options = options?.Copy() ?? new ClientOptions();
            ArraySegment<byte> encodedOptions = options.EncodeOptions();
            ArraySegment<byte> encodedConfig = Encoder.EncodeBytes(config);
            var connection = new Connection(options.RunCallback);
            PendingCall call = connection.StartCall(CommandKind.OpenClient, 0, encodedOptions, encodedConfig);
            try
            {
                await call.WaitAsync(cancellationToken).ConfigureAwait(false);
                return new Client(connection);
            }
            catch
            {
                connection.SendCommand(CommandKind.CloseClient);
                throw;
            }
        }

        /// <summary>Begins a causal order of requests, normally one player's.</summary>
        public Session OpenSession()
        {
            Session session;
            lock (connection.StateLock)
            {
                connection.AppendCommand(CommandKind.OpenSession, 0, lastSessionId + 1);
                session = new Session(connection, ++lastSessionId);
            }
            connection.SubmitCommands();
            return session;
        }

        /// <summary>Continues the session that has exported token.</summary>
        public async Task<Session> ImportSessionAsync(string token, CancellationToken cancellationToken = default(CancellationToken))
        {
            ArraySegment<byte> encodedToken = Encoder.EncodeBytes(token);
            var call = new PendingCall(null);
            Session session;
            lock (connection.StateLock)
            {
                connection.AppendCall(call, CommandKind.ImportSession, lastSessionId + 1, data: encodedToken);
                session = new Session(connection, ++lastSessionId);
            }
            connection.SubmitCommands();
            try
            {
                await call.WaitAsync(cancellationToken).ConfigureAwait(false);
                return session;
            }
            catch
            {
                session.Dispose();
                throw;
            }
        }

        /// <summary>Subscribes to the committed changes of a record.</summary>
        public Subscription SubscribeKey(Bytes key)
        {
            long id = Interlocked.Increment(ref lastSubscriptionId);
            connection.SendCommand(CommandKind.Subscribe, id, Encoder.EncodeBytes(key));
            return new Subscription(connection, id);
        }

        /// <summary>Returns this client's metrics in the Prometheus text format.</summary>
        public Task<string> FormatMetricsAsync(CancellationToken cancellationToken = default(CancellationToken)) =>
            connection.StartCall(CommandKind.FormatMetrics).WaitForTextAsync(cancellationToken);

        /// <summary>
        /// Fails unanswered and later calls, waits up to 2 s for causal writes, and reports those that are
        /// lost or unconfirmed.
        /// </summary>
        public ValueTask DisposeAsync() => new ValueTask(CloseAsync());

        /// <summary>The blocking form of <see cref="DisposeAsync"/>.</summary>
        public void Dispose() => CloseAsync().Wait();

        private Task CloseAsync()
        {
            connection.SendCommand(CommandKind.CloseClient);
            return connection.Closure;
        }
    }
}
