using System;
using System.Runtime.InteropServices;

namespace TandemKV
{
    // The functions of tandemkv/batch.h.
    internal static partial class NativeMethods
    {
        private const string Library = "tandemkv";

        [DllImport(Library, EntryPoint = "tandemkv_create_batch_client")]
        public static extern ulong CreateClient(uint version);

        [DllImport(Library, EntryPoint = "tandemkv_submit_batch")]
        [return: MarshalAs(UnmanagedType.U1)]
        public static extern bool SubmitBatch(ulong clientId, byte[] data, UIntPtr size);

        [DllImport(Library, EntryPoint = "tandemkv_take_batch")]
        public static extern UIntPtr TakeBatch(ulong clientId, int timeoutMs, out IntPtr data);

        [DllImport(Library, EntryPoint = "tandemkv_free_batch_client")]
        public static extern void FreeClient(ulong clientId);

        public static TandemKVException GetLastError() =>
            new TandemKVException((ErrorCode)GetLastErrorCode(), Marshal.PtrToStringAnsi(GetLastErrorMessage()));

        [DllImport(Library, EntryPoint = "tandemkv_get_last_error_code")]
        private static extern byte GetLastErrorCode();

        [DllImport(Library, EntryPoint = "tandemkv_get_last_error_message")]
        private static extern IntPtr GetLastErrorMessage();
    }
}
