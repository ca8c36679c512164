using System;
using System.Collections.Generic;

namespace TandemKV
{
    /// <summary>
    /// Configures a client. Null selects the default. The callbacks run one at a time on the thread
    /// pool, may be async, and may use the client. If one throws, its report goes to standard error.
    /// </summary>
    public sealed class ClientOptions
    {
        private const long TicksPerMicrosecond = 10;

        /// <summary>Of a request, with every wait. Default: 2 s.</summary>
        public TimeSpan? DefaultTimeout { get; set; }

        /// <summary>Further requests fail with <see cref="ErrorCode.Overloaded"/>.</summary>
        public int? MaxPendingRequestCount { get; set; }

        /// <summary>Holds this client's certificate and key, for TLS.</summary>
        public string CredentialsDirectory { get; set; }

        /// <summary>The longest wait of a request for its batch.</summary>
        public TimeSpan? BatchInterval { get; set; }

        /// <summary>Slower requests are warnings.</summary>
        public TimeSpan? SlowRequestThreshold { get; set; }

        /// <summary>If false, strong writes complete when they commit.</summary>
        public bool UseWitnesses { get; set; } = true;

        /// <summary>For an operator's tools.</summary>
        public bool UsesReservedConnections { get; set; }

        /// <summary>
        /// Gets a session's id, and the request numbers of its causal writes that a failover has lost.
        /// Without it, a loss is a warning.
        /// </summary>
        public Action<long, IReadOnlyList<long>> OnLostWrites { get; set; }

        /// <summary>Gets a session's id, and the reply or else the failure of an indeterminate request.</summary>
        public Action<long, Reply, TandemKVException> OnResolved { get; set; }

        /// <summary>Gets the lines that otherwise go to standard error.</summary>
        public Action<string> OnWarning { get; set; }

        internal ClientOptions Copy() => (ClientOptions)MemberwiseClone();

        internal ArraySegment<byte> EncodeOptions()
        {
            var output = new Encoder();
            AddDuration(output, DefaultTimeout, Option.TimeoutMs, TimeSpan.TicksPerMillisecond);
            AddDuration(output, BatchInterval, Option.BatchIntervalUs, TicksPerMicrosecond);
            AddDuration(output, SlowRequestThreshold, Option.SlowRequestThresholdUs, TicksPerMicrosecond);
            AddOption(output, MaxPendingRequestCount != null, Option.MaxPendingRequestCount, MaxPendingRequestCount ?? 0);
            AddOption(output, !UseWitnesses, Option.SkipWitnesses);
            AddOption(output, UsesReservedConnections, Option.UseReservedConnections);
            AddOption(output, OnLostWrites != null, Option.ReportLostWrites);
            AddOption(output, OnResolved != null, Option.ReportResolutions);
            AddOption(output, OnWarning != null, Option.ReportWarnings);
            output.WriteOption(Option.CredentialsDirectory, 0, CredentialsDirectory ?? "");
            return output.Content;
        }

        internal void RunCallback(Event report)
        {
            if (report.Kind == EventKind.LostWrites)
            {
                OnLostWrites(report.SessionId, report.LostWrites);
            }
            else if (report.Kind == EventKind.Resolved)
            {
                OnResolved(report.SessionId, report.Reply, report.Failure);
            }
            else
            {
                OnWarning(report.Message);
            }
        }

        private static void AddOption(Encoder output, bool isSet, Option kind, long number = 0)
        {
            if (isSet)
            {
                output.WriteOption(kind, number, "");
            }
        }

        private static void AddDuration(Encoder output, TimeSpan? duration, Option kind, long unitTicks) =>
            AddOption(output, duration != null, kind, Encoder.DivideDuration(duration.GetValueOrDefault(), unitTicks));
    }
}
