package tandemkv;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** The functions of tandemkv/batch.h, from the libraries in the jar. */
final class NativeLibrary {
  static {
    try {
      Path directory = Files.createTempDirectory("tandemkv");
      try {
        loadLibrary(directory, "libtandemkv.so.0");
        loadLibrary(directory, "libtandemkv_jni.so");
      } finally {
        Files.delete(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot unpack the libraries into java.io.tmpdir", exception);
    }
  }

  private NativeLibrary() {}

  static native long createClient(int version);

  static native boolean submitBatch(long clientId, byte[] batch, int size);

  /** Waits for events. The buffer is valid until the next call. */
  static native ByteBuffer takeBatch(long clientId);

  static native void freeClient(long clientId);

  static TandemKVException getLastError() {
    return new TandemKVException(ErrorCode.fromValue(getLastErrorCode()), getLastErrorMessage());
  }

  private static native int getLastErrorCode();

  private static native String getLastErrorMessage();

  private static void loadLibrary(Path directory, String name) throws IOException {
    Path path = directory.resolve(name).toAbsolutePath();
    try (InputStream input = NativeLibrary.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new IOException("the class path lacks tandemkv/" + name);
      }
      Files.copy(input, path);
      System.load(path.toString());
    } finally {
      Files.deleteIfExists(path);
    }
  }
}
