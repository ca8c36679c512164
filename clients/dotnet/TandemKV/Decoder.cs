using System;
using System.Runtime.InteropServices;
using System.Text;

namespace TandemKV
{
    internal sealed class Event
    {
        public EventKind Kind;
        public long CallId;
        public long SessionId;
        public string Message;
        public Reply Reply;
        public TandemKVException Failure;
        public long[] LostWrites;
        public Notification[] Notifications;
        public PendingCall Call; // Of a reply.
    }

    // Reads the events of tandemkv/batch.h from the library's memory.
    internal sealed class Decoder
    {
        private IntPtr position;
        private IntPtr end;

        public bool IsAtEnd => position == end;

        public void Reset(IntPtr data, int size)
        {
            position = data;
            end = data + size;
        }

        public Event ReadEvent()
        {
            var result = new Event { Kind = (EventKind)ReadNumber(), CallId = ReadNumber(), SessionId = ReadNumber() };
            var code = (ErrorCode)ReadNumber();
            result.Message = Encoding.UTF8.GetString(ReadBytes());
            long requestNumber = ReadNumber();
            bool usedFastPath = ReadNumber() != 0;
            bool isRepeat = ReadNumber() != 0;
            long interruptedBy = ReadNumber();
            int failedOperationIndex = (int)ReadNumber();
            result.LostWrites = ReadList(reader => reader.ReadNumber());
            Result[] results = ReadList(reader => reader.ReadResult());
            result.Notifications = ReadList(reader => reader.ReadNotification());
            if (code == ErrorCode.Ok)
            {
                result.Reply = new Reply(requestNumber, results, usedFastPath, isRepeat);
            }
            else
            {
                result.Failure = new TandemKVException(code, result.Message)
                {
                    RequestNumber = requestNumber,
                    FailedOperationIndex = failedOperationIndex,
                    IsRepeat = isRepeat,
                    InterruptedBy = interruptedBy,
                };
            }
            return result;
        }

        private long ReadNumber()
        {
            long number = Marshal.ReadInt64(position);
            position += sizeof(long);
            return number;
        }

        private double ReadScore() => BitConverter.Int64BitsToDouble(ReadNumber());

        private byte[] ReadBytes()
        {
            int size = (int)ReadNumber();
            if (size <= 0)
            {
                return size == 0 ? Array.Empty<byte>() : null;
            }
            var bytes = new byte[size];
            Marshal.Copy(position, bytes, 0, size);
            position += size;
            return bytes;
        }

        private TElement[] ReadList<TElement>(Func<Decoder, TElement> readElement)
        {
            long count = ReadNumber();
            TElement[] elements = count == 0 ? Array.Empty<TElement>() : new TElement[count];
            for (int index = 0; index < elements.Length; ++index)
            {
                elements[index] = readElement(this);
            }
            return elements;
        }

        private byte[][] ReadElements() => ReadList(reader => reader.ReadBytes());

        private Field ReadField() => new Field(ReadBytes(), (FieldType)ReadNumber(), ReadBytes(), ReadElements());

        private Item ReadItem() => new Item(ReadBytes(), ReadScore(), ReadNumber());

        private Result ReadResult() => new Result(
            ReadBytes(), ReadNumber() != 0, ReadElements(), ReadList(reader => reader.ReadField()),
            ReadList(reader => reader.ReadItem()));

        private Change ReadChange() =>
            new Change((ChangeKind)ReadNumber(), ReadBytes(), ReadBytes(), ReadNumber(), ReadScore());

        private Notification ReadNotification() => new Notification(
            (NotificationKind)ReadNumber(), ReadBytes(), ReadNumber(), ReadList(reader => reader.ReadChange()));
    }
}
