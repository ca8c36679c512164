using System;
using System.Collections.Generic;

namespace TandemKV
{
    /// <summary>A failed call. Only with <see cref="ErrorCode.Indeterminate"/> may it be applied.</summary>
    public sealed class TandemKVException : Exception
    {
        internal TandemKVException(ErrorCode code, string message)
            : base($"{code}: {message}")
        {
            Code = code;
        }

        public ErrorCode Code { get; }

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
        public bool IsInterruption { get; internal set; }

        /// <summary>If <see cref="IsInterruption"/>: the request numbers of lost causal writes.</summary>
        public IReadOnlyList<long> LostWrites { get; internal set; } = Array.Empty<long>();
    }
}
