using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace TandemKV
{
    /// <summary>The answer to a successful request.</summary>
    public sealed class Reply
    {
        internal Reply(long requestNumber, Result[] results, bool usedFastPath, bool isRepeat)
        {
            RequestNumber = requestNumber;
            Results = results;
            UsedFastPath = usedFastPath;
            IsRepeat = isRepeat;
        }

        public long RequestNumber { get; }

        /// <summary>One per operation.</summary>
        public IReadOnlyList<Result> Results { get; }

        /// <summary>A strong write completed through the witnesses.</summary>
        public bool UsedFastPath { get; }

        /// <summary>The results are those of an earlier request with the idempotency key.</summary>
        public bool IsRepeat { get; }
    }

    /// <summary>The result of one operation.</summary>
    public sealed class Result
    {
        internal Result(byte[] value, bool isSkipped, byte[][] elements, Field[] fields, Item[] items)
        {
            Value = value;
            IsSkipped = isSkipped;
            Elements = elements;
            Fields = fields;
            Items = items;
        }

        /// <summary>Null if it is absent. An integer is decimal text.</summary>
        public byte[] Value { get; }

        public bool IsSkipped { get; }

        public IReadOnlyList<byte[]> Elements { get; }

        public IReadOnlyList<Field> Fields { get; }

        public IReadOnlyList<Item> Items { get; }

        /// <summary>Returns the value as UTF-8 text, or null if it is absent.</summary>
        public string GetText() => Value == null ? null : Encoding.UTF8.GetString(Value);

        /// <summary>Returns the value as an integer, or null if it is absent. Throws for other text.</summary>
        public long? GetInteger() => Value == null
            ? (long?)null
            : long.Parse(GetText(), NumberStyles.AllowLeadingSign, CultureInfo.InvariantCulture);
    }

    /// <summary>A field of a record. A list has elements, and the value of a set is its size.</summary>
    public sealed class Field
    {
        internal Field(byte[] name, FieldType type, byte[] value, byte[][] elements)
        {
            Name = name;
            Type = type;
            Value = value;
            Elements = elements;
        }

        public byte[] Name { get; }

        public FieldType Type { get; }

        public byte[] Value { get; }

        public IReadOnlyList<byte[]> Elements { get; }
    }

    /// <summary>A member of a set or sorted set, or an element of a list.</summary>
    public sealed class Item
    {
        internal Item(byte[] value, double score, long sequenceNumber)
        {
            Value = value;
            Score = score;
            SequenceNumber = sequenceNumber;
        }

        public byte[] Value { get; }

        public double Score { get; }

        public long SequenceNumber { get; }
    }
}
