using System;
using System.Threading;

namespace TandemKV
{
    // Runs one callback on the thread pool. An async lambda compiles to an async void method, which
    // reports its end and its exception only to the synchronization context in which it started.
    internal sealed class CallbackContext : SynchronizationContext
    {
        private Action<Exception> handleEnd; // Null after its call.
        private Exception firstFailure;
        private int operationCount;

        // handleEnd gets the first exception, or null, once no part of the callback is pending.
        public CallbackContext(Action<Exception> handleEnd)
        {
            this.handleEnd = handleEnd;
        }

        public override SynchronizationContext CreateCopy() => this;

        public override void OperationStarted() => Interlocked.Increment(ref operationCount);

        public override void OperationCompleted()
        {
            if (Interlocked.Decrement(ref operationCount) == 0)
            {
                Interlocked.Exchange(ref handleEnd, null)?.Invoke(firstFailure);
            }
        }

        public override void Post(SendOrPostCallback d, object state)
        {
            OperationStarted();
            ThreadPool.QueueUserWorkItem(unused => RunStep(d, state));
        }

        private void RunStep(SendOrPostCallback step, object state)
        {
            SetSynchronizationContext(this);
            try
            {
                step(state);
            }
            catch (Exception exception)
            {
                // After the callback's end, only a task that it has left running can throw.
                if (Volatile.Read(ref handleEnd) == null)
                {
                    Console.Error.WriteLine(exception);
                }
                Interlocked.CompareExchange(ref firstFailure, exception, null);
            }
            finally
            {
                SetSynchronizationContext(null);
                OperationCompleted();
            }
        }
    }
}
