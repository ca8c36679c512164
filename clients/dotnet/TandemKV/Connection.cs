using System;
using System.Collections.Generic;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace TandemKV
{
    // Passes commands to the library, and its events to their calls. No code of the program runs on
    // the thread that receives the events.
    internal sealed class Connection
    {
        private const int MaxSpareBytes = 4 << 20;

        // At its exit, Mono waits until each background thread has returned from native code.
        private const int MaxWaitMs = 200;

        private readonly ulong id;
        private readonly Action<Event> handleReport;
        private readonly TaskCompletionSource<bool> closure =
            new TaskCompletionSource<bool>(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly Dictionary<long, PendingCall> calls = new Dictionary<long, PendingCall>();
        private Encoder commands = new Encoder();
        private Encoder spareCommands = new Encoder();
        private bool isSubmitting;
        private bool isClosed;
        private long lastCallId;

        public Connection(Action<Event> handleReport)
        {
            this.handleReport = handleReport;
            id = NativeMethods.CreateClient(NativeMethods.BatchVersion);
            if (id == 0)
            {
                throw NativeMethods.GetLastError();
            }
            new Thread(RunEventThread) { IsBackground = true, Name = "TandemKV events" }.Start();
        }

        // Guards the mutable members, and the state of sessions.
        public object StateLock { get; } = new object();

        public Task Closure => closure.Task;

        // These two need StateLock, and SubmitCommands must follow without it.
        public void AppendCommand(CommandKind kind, long callId, long targetId,
            ArraySegment<byte> options = default(ArraySegment<byte>), ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            // After this, no exception can leave a part of the command behind.
            commands.Reserve(checked((5 * sizeof(long)) + options.Count + data.Count));
            commands.WriteNumber((long)kind).WriteNumber(callId).WriteNumber(targetId).WriteBytes(options).WriteBytes(data);
        }

        public void AppendCall(PendingCall call, CommandKind kind, long targetId,
            ArraySegment<byte> options = default(ArraySegment<byte>), ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            if (isClosed)
            {
                call.Complete(MakeClosedEvent());
                return;
            }
            AppendCommand(kind, ++lastCallId, targetId, options, data);
            calls.Add(lastCallId, call);
        }

        // One thread at a time submits for all, which keeps the order and makes batches under load.
        public void SubmitCommands()
        {
            for (Encoder batch = null; ;)
            {
                lock (StateLock)
                {
                    if (batch != null)
                    {
                        batch.Size = 0;
                        spareCommands = batch.Buffer.Length <= MaxSpareBytes ? batch : new Encoder();
                        isSubmitting = false;
                    }
                    if (isSubmitting || commands.Size == 0)
                    {
                        return;
                    }
                    isSubmitting = true;
                    batch = commands;
                    commands = spareCommands;
                }
                if (!NativeMethods.SubmitBatch(id, batch.Buffer, (UIntPtr)batch.Size))
                {
                    Environment.FailFast(NativeMethods.GetLastError().Message);
                }
            }
        }

        public void SendCommand(CommandKind kind, long targetId = 0, ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            lock (StateLock)
            {
                AppendCommand(kind, 0, targetId, data: data);
            }
            SubmitCommands();
        }

        public PendingCall StartCall(CommandKind kind, long targetId = 0,
            ArraySegment<byte> options = default(ArraySegment<byte>), ArraySegment<byte> data = default(ArraySegment<byte>))
        {
            var call = new PendingCall(null);
            lock (StateLock)
            {
                AppendCall(call, kind, targetId, options, data);
            }
            SubmitCommands();
            return call;
        }

        private static Event MakeClosedEvent() =>
            new Event { Failure = new TandemKVException(ErrorCode.Unavailable, "the client was closed") };

        private void RunEventThread()
        {
            try
            {
                ReceiveEvents();
            }
            finally
            {
                // Also when Mono or Unity aborts the thread, so that causal writes are confirmed.
                NativeMethods.FreeClient(id);
                closure.SetResult(true);
            }
        }

        private void ReceiveEvents()
        {
            var reader = new Decoder();
            var events = new List<Event>();
            while (!isClosed)
            {
                int size = checked((int)NativeMethods.TakeBatch(id, MaxWaitMs, out IntPtr data));
                for (reader.Reset(data, size); !reader.IsAtEnd;)
                {
                    events.Add(reader.ReadEvent());
                }
                lock (StateLock)
                {
                    events.ForEach(TakeCall);
                }
                // Without the lock, which the continuations need for their next requests.
                for (int index = 0; index < events.Count && !isClosed; ++index)
                {
                    DispatchEvent(events[index]);
                }
                events.Clear();
            }
        }

        // Needs StateLock.
        private void TakeCall(Event next)
        {
            if (next.Kind == EventKind.Reply)
            {
                calls.Remove(next.CallId, out next.Call);
                next.Call.RecordInterruption(next);
            }
        }

        private void DispatchEvent(Event next)
        {
            if (next.Kind == EventKind.Reply)
            {
                next.Call.Complete(next);
            }
            else if (next.Kind == EventKind.Closed)
            {
                lock (StateLock)
                {
                    isClosed = true;
                    foreach (PendingCall call in calls.Values)
                    {
                        call.Complete(MakeClosedEvent());
                    }
                    calls.Clear();
                }
            }
            else
            {
                new CallbackContext(FinishReport).Post(report => handleReport((Event)report), next);
            }
        }

        private void FinishReport(Exception failure)
        {
            byte[] description = Encoding.UTF8.GetBytes(failure?.ToString() ?? "");
            SendCommand(CommandKind.FinishReport, 0, new ArraySegment<byte>(description));
        }
    }
}
