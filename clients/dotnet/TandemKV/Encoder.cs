using System;
using System.Text;

namespace TandemKV
{
    // Writes the formats of tandemkv/batch.h.
    internal sealed class Encoder
    {
        // It refuses a lone surrogate, whose replacement would give two keys the same bytes.
        private static readonly UTF8Encoding Utf8 = new UTF8Encoding(false, true);

        public byte[] Buffer { get; private set; } = Array.Empty<byte>();

        public int Size { get; set; }

        public ArraySegment<byte> Content => new ArraySegment<byte>(Buffer, 0, Size);

        // Rounds away from zero, since a duration of 0 has a meaning of its own.
        public static long DivideDuration(TimeSpan duration, long unitTicks) =>
            (duration.Ticks / unitTicks) + Math.Sign(duration.Ticks % unitTicks);

        public void Reserve(int byteCount)
        {
            int size = checked(Size + byteCount);
            if (size > Buffer.Length)
            {
                var buffer = new byte[Math.Max(checked(size + 192), unchecked(2 * Buffer.Length))];
                System.Buffer.BlockCopy(Buffer, 0, buffer, 0, Size);
                Buffer = buffer;
            }
        }

        public Encoder WriteNumber(long number)
        {
            Reserve(sizeof(long));
            byte[] buffer = Buffer;
            int offset = Size;
            for (int index = 0; index < sizeof(long); ++index)
            {
                buffer[offset + index] = (byte)(number >> (8 * index));
            }
            Size += sizeof(long);
            return this;
        }

        public Encoder WriteFlag(bool flag) => WriteNumber(flag ? 1 : 0);

        public Encoder WriteScore(double score) => WriteNumber(BitConverter.DoubleToInt64Bits(score));

        public Encoder WriteRaw(ArraySegment<byte> data)
        {
            if (data.Count > 0)
            {
                Reserve(data.Count);
                System.Buffer.BlockCopy(data.Array, data.Offset, Buffer, Size, data.Count);
                Size += data.Count;
            }
            return this;
        }

        public Encoder WriteBytes(Bytes bytes)
        {
            if (bytes.Text == null)
            {
                return WriteNumber(bytes.Data.Count).WriteRaw(bytes.Data);
            }
            int size = Utf8.GetByteCount(bytes.Text);
            WriteNumber(size).Reserve(size);
            Size += Utf8.GetBytes(bytes.Text, 0, bytes.Text.Length, Buffer, Size);
            return this;
        }

        public void WriteOption(Option kind, long integer, Bytes text)
        {
            int previousSize = Size;
            try
            {
                WriteNumber((long)kind).WriteNumber(integer).WriteBytes(text);
            }
            catch
            {
                Size = previousSize;
                throw;
            }
        }

        public static ArraySegment<byte> EncodeBytes(Bytes bytes) =>
            bytes.Text == null ? bytes.Data : new ArraySegment<byte>(Utf8.GetBytes(bytes.Text));
    }
}
