// Makes adjtimex report the maximum error in KERNEL_CLOCK_MAX_ERROR_US, with STA_UNSYNC set, as
// under chrony without rtcsync.

#include <stdlib.h>
#include <sys/timex.h>

int adjtimex(struct timex* parameters) {
  parameters->maxerror = strtol(getenv("KERNEL_CLOCK_MAX_ERROR_US"), NULL, 10);
  parameters->status = STA_UNSYNC;
  return TIME_ERROR;
}
