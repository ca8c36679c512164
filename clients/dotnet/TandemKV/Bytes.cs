using System;

namespace TandemKV
{
    /// <summary>A key, field name or value: an array, a segment, or a string as UTF-8.</summary>
    public readonly struct Bytes
    {
        private Bytes(string text, ArraySegment<byte> data)
        {
            Text = text;
            Data = data;
        }

        internal string Text { get; }

        internal ArraySegment<byte> Data { get; }

        public static implicit operator Bytes(string text) =>
            new Bytes(text ?? throw new ArgumentNullException(nameof(text)), default(ArraySegment<byte>));

        public static implicit operator Bytes(byte[] data) =>
            new Bytes(null, new ArraySegment<byte>(data ?? throw new ArgumentNullException(nameof(data))));

        public static implicit operator Bytes(ArraySegment<byte> data) => new Bytes(null, data);

        internal Bytes Copy() => Data.Array == null ? this : Data.ToArray();
    }
}
