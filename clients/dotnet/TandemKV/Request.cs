using System;

namespace TandemKV
{
    public enum Consistency
    {
        Strong,

        /// <summary>The shard's leader answers alone.</summary>
        Causal,
    }

    /// <summary>
    /// Operations that run in order and take effect all together or not at all. The methods copy their
    /// arguments, and are not thread-safe.
    /// </summary>
    public sealed partial class Request
    {
        private Encoder options;

        public Request(Consistency consistency = Consistency.Strong)
        {
            Consistency = consistency;
        }

        public Consistency Consistency { get; }

        internal Encoder Operations { get; } = new Encoder();

        internal ArraySegment<byte> Options => options?.Content ?? default(ArraySegment<byte>);

        /// <summary>Overrides the client's default timeout.</summary>
        public Request SetTimeout(TimeSpan timeout) => AddOption(Option.TimeoutMs, ToMilliseconds(timeout), "");

        /// <summary>Names a contended key, whose shard takes no lock unless several are contended.</summary>
        public Request SetDecider(Bytes key) => AddOption(Option.Decider, 0, key);

        /// <summary>
        /// Makes the store keep the outcome under key for 24 hours. A repeat from any process gets that
        /// outcome, and has no effect.
        /// </summary>
        public Request SetIdempotencyKey(Bytes key) => AddOption(Option.IdempotencyKey, 0, key);

        public Request SetIdempotencyKey(Bytes key, TimeSpan timeToLive) =>
            SetIdempotencyKey(key).AddOption(Option.IdempotencyTimeToLiveMs, ToMilliseconds(timeToLive), "");

        /// <summary>Adds any operation. A false condition skips skipCount operations, if that is not 0.</summary>
        public Request AddOperation(OperationKind kind, Bytes key, Bytes field, Bytes value, long number, int skipCount) =>
            WriteOperation(kind, key, field, value, number, skipCount, ArgumentKind.None, 0, null);

        /// <summary>Adds the operations of other, but none of its options.</summary>
        public Request AddOperations(Request other)
        {
            Operations.WriteRaw((other ?? throw new ArgumentNullException(nameof(other))).Operations.Content);
            return this;
        }

        internal static long ToMilliseconds(TimeSpan duration) =>
            Encoder.DivideDuration(duration, TimeSpan.TicksPerMillisecond);

        private Request AddScoreOperation(OperationKind kind, Bytes key, Bytes field, Bytes value, long number, double score) =>
            WriteOperation(kind, key, field, value, number, 0, ArgumentKind.Score, score, null);

        private Request AddRangeOperation(OperationKind kind, Bytes key, Bytes field, Bytes value, long number, Selection selection) =>
            WriteOperation(kind, key, field, value, number, 0, ArgumentKind.Range, 0,
                selection ?? throw new ArgumentNullException(nameof(selection)));

        private Request WriteOperation(OperationKind kind, Bytes key, Bytes field, Bytes value, long number,
            int skipCount, ArgumentKind argumentKind, double score, Selection selection)
        {
            int previousSize = Operations.Size;
            try
            {
                Operations.WriteNumber((long)kind).WriteBytes(key).WriteBytes(field).WriteBytes(value)
                    .WriteNumber(number).WriteNumber(skipCount).WriteNumber((long)argumentKind);
                if (argumentKind == ArgumentKind.Score)
                {
                    Operations.WriteScore(score);
                }
                selection?.WriteTo(Operations);
                return this;
            }
            catch
            {
                Operations.Size = previousSize;
                throw;
            }
        }

        private Request AddOption(Option kind, long number, Bytes text)
        {
            options = options ?? new Encoder();
            options.WriteOption(kind, number, text);
            return this;
        }
    }
}
