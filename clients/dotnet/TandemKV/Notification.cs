using System.Collections.Generic;

namespace TandemKV
{
    /// <summary>One event of a subscription. After Subscribed and Gap, read the record.</summary>
    public sealed class Notification
    {
        internal Notification(NotificationKind kind, byte[] key, long index, Change[] changes)
        {
            Kind = kind;
            Key = key;
            Index = index;
            Changes = changes;
        }

        public NotificationKind Kind { get; }

        public byte[] Key { get; }

        /// <summary>An index in the log of the key's shard.</summary>
        public long Index { get; }

        public IReadOnlyList<Change> Changes { get; }
    }

    /// <summary>One step of a write.</summary>
    public sealed class Change
    {
        internal Change(ChangeKind kind, byte[] field, byte[] value, long number, double score)
        {
            Kind = kind;
            Field = field;
            Value = value;
            Number = number;
            Score = score;
        }

        public ChangeKind Kind { get; }

        public byte[] Field { get; }

        public byte[] Value { get; }

        /// <summary>A deadline, capacity or sequence number, depending on the kind.</summary>
        public long Number { get; }

        public double Score { get; }
    }
}
