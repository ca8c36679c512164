using System;
using System.Collections.Generic;

namespace TandemKV
{
    /// <summary>
    /// A failed call. Only with <see cref="ErrorCode.Indeterminate"/> may it be applied. It delivers an
    /// interruption when it is thrown, or when the program reads its code, message or lost writes.
    /// </summary>
    public sealed class TandemKVException : Exception
    {
        private readonly ErrorCode code;
        private volatile long[] lostWrites; // Null unless this exception reports an interruption.

        // A faulted task does not know whether it has a waiter, but each kind of wait throws its exception.
        // Mono never raises this event; see Session.DeliverThrownFailures.
        static TandemKVException()
        {
            AppDomain.CurrentDomain.FirstChanceException += (sender, arguments) => DeliverThrownException(arguments.Exception);
        }

        internal TandemKVException(ErrorCode code, string message)
            : base($"{code}: {message}")
        {
            this.code = code;
        }

        public ErrorCode Code => DeliverInterruption().code;

        public override string Message
        {
            get
            {
                DeliverInterruption();
                return base.Message;
            }
        }

        /// <summary>0 unless a session has numbered the call.</summary>
        public long RequestNumber { get; internal set; }

        /// <summary>For <see cref="ErrorCode.ConditionFailed"/>.</summary>
        public int FailedOperationIndex { get; internal set; }

        /// <summary>The error is that of an earlier request with the idempotency key.</summary>
        public bool IsRepeat { get; internal set; }

        /// <summary>The request whose failure interrupted the session, or 0.</summary>
        public long InterruptedBy { get; internal set; }

        /// <summary>
        /// This exception reports the interruption: every request that the session has submitted since
        /// <see cref="InterruptedBy"/> fails too, and later ones run.
        /// </summary>
        public bool IsInterruption => DeliverInterruption().lostWrites != null;

        /// <summary>If <see cref="IsInterruption"/>: the request numbers of lost causal writes.</summary>
        public IReadOnlyList<long> LostWrites => DeliverInterruption().lostWrites ?? Array.Empty<long>();

        internal Session InterruptedSession { private get; set; }

        internal void MarkAsInterruption(long[] requestNumbers) => lostWrites = requestNumbers;

        private static void DeliverThrownException(Exception exception)
        {
            (exception as TandemKVException)?.DeliverInterruption();
            if (exception is AggregateException aggregate)
            {
                foreach (Exception cause in aggregate.InnerExceptions)
                {
                    DeliverThrownException(cause);
                }
            }
        }

        private TandemKVException DeliverInterruption()
        {
            InterruptedSession?.DeliverFailure(this);
            return this;
        }
    }
}
