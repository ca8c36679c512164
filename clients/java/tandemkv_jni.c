/* The functions of tandemkv/batch.h for tandemkv.NativeLibrary. */
#include <jni.h>
#include <stdlib.h>

#include "tandemkv/batch.h"

JNIEXPORT jlong JNICALL Java_tandemkv_NativeLibrary_createClient(JNIEnv* environment, jclass owner,
                                                                 jint version) {
  return (jlong)tandemkv_create_batch_client((uint32_t)version);
}

JNIEXPORT jboolean JNICALL Java_tandemkv_NativeLibrary_submitBatch(JNIEnv* environment,
                                                                   jclass owner, jlong client_id,
                                                                   jbyteArray batch, jint size) {
  /* The library may wait for a lock, which a critical region must not. So this is a copy. */
  char* data = malloc((size_t)size);
  if (data == NULL) {
    (*environment)->FatalError(environment, "tandemkv: cannot allocate a batch");
  }
  (*environment)->GetByteArrayRegion(environment, batch, 0, size, (jbyte*)data);
  const bool is_ok = tandemkv_submit_batch((uint64_t)client_id, data, (size_t)size);
  free(data);
  return is_ok;
}

JNIEXPORT jobject JNICALL Java_tandemkv_NativeLibrary_takeBatch(JNIEnv* environment, jclass owner,
                                                                jlong client_id) {
  const char* data = NULL;
  size_t size = 0;
  while (size == 0) {
    size = tandemkv_take_batch((uint64_t)client_id, -1, &data);
  }
  return (*environment)->NewDirectByteBuffer(environment, (void*)data, (jlong)size);
}

JNIEXPORT void JNICALL Java_tandemkv_NativeLibrary_freeClient(JNIEnv* environment, jclass owner,
                                                              jlong client_id) {
  tandemkv_free_batch_client((uint64_t)client_id);
}

JNIEXPORT jint JNICALL Java_tandemkv_NativeLibrary_getLastErrorCode(JNIEnv* environment,
                                                                    jclass owner) {
  return tandemkv_get_last_error_code();
}

JNIEXPORT jstring JNICALL Java_tandemkv_NativeLibrary_getLastErrorMessage(JNIEnv* environment,
                                                                          jclass owner) {
  return (*environment)->NewStringUTF(environment, tandemkv_get_last_error_message());
}
