// Sends tagged CSETs of uniform keys in open loop to the nodes of one local shard, beside plain GETs
// whose values it checks. It prints one line of JSON after each step. It is in C so that it can
// offer several times the shard's capacity from part of one core.
//
// Usage: write-load STEP_S KEY_COUNT WRITES_PER_S[,WRITES_PER_S...] PORT...
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum {
  KEY_BYTES = 16,
  VALUE_BYTES = 200,
  MAX_COMMAND_BYTES = 300,
  READS_PER_S_PER_NODE = 1000,
  READ_KEY_COUNT = 2000, // They are cached after the first pass.
  CONNECTIONS_PER_NODE = 4, // The first one reads, and the others write.
  MAX_CONNECTION_COUNT = 8 * CONNECTIONS_PER_NODE,
  BUFFER_BYTES = 1 << 18,
  TICK_MICROS = 1000,
  BUCKET_MICROS = 100,
  BUCKET_COUNT = 50000
};

typedef struct {
  int input_length, output_length;
  int64_t sent_read_count, answered_read_count;
  char input[BUFFER_BYTES], output[BUFFER_BYTES];
} Connection;

typedef struct {
  int64_t total_count, counts[BUCKET_COUNT];
} Histogram;

static struct {
  Histogram saved_writes, reads;
  int64_t busy_count, unknown_count, other_error_count, unsent_count, failed_read_count;
} step;

static Connection connections[MAX_CONNECTION_COUNT];
static struct pollfd sockets[MAX_CONNECTION_COUNT];
static char random_text[1 << 20];
static int64_t start_micros, key_count;
static int connection_count;

static int64_t get_elapsed_micros(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000 - start_micros;
}

static void record_latency(Histogram *histogram, int64_t micros) {
  int64_t bucket = micros / BUCKET_MICROS;
  histogram->counts[bucket < BUCKET_COUNT ? bucket : BUCKET_COUNT - 1]++;
  histogram->total_count++;
}

static double compute_quantile_ms(const Histogram *histogram, double quantile) {
  int bucket = 0;
  for (int64_t count = 0; count < quantile * histogram->total_count; bucket++)
    count += histogram->counts[bucket];
  return bucket * BUCKET_MICROS / 1000.0;
}

static int open_socket(int port) {
  int descriptor = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (connect(descriptor, (struct sockaddr *)&address, sizeof address)) err(1, "port %d", port);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  return descriptor;
}

// The tag is the send time, and the value starts with the key.
static void append_write(Connection *connection, int64_t now_micros) {
  if (connection->output_length > BUFFER_BYTES - MAX_COMMAND_BYTES) {
    step.unsent_count++;
    return;
  }
  long key_index = lrand48() % key_count;
  connection->output_length += sprintf(
      connection->output + connection->output_length,
      "*5\r\n$3\r\nTAG\r\n$10\r\n%010ld\r\n$4\r\nCSET\r\n$16\r\nitem:%011ld\r\n$%d\r\nitem:%011ld%.*s\r\n",
      now_micros, key_index, VALUE_BYTES, key_index, VALUE_BYTES - KEY_BYTES,
      random_text + lrand48() % (sizeof random_text - VALUE_BYTES));
}

static void append_due_reads(Connection *connection, int64_t now_micros) {
  for (; connection->sent_read_count * 1000000 / READS_PER_S_PER_NODE <= now_micros &&
         connection->output_length <= BUFFER_BYTES - MAX_COMMAND_BYTES;
       connection->sent_read_count++)
    connection->output_length +=
        sprintf(connection->output + connection->output_length,
                "*2\r\n$3\r\nGET\r\n$16\r\nitem:%011ld\r\n", connection->sent_read_count % READ_KEY_COUNT);
}

// Returns NULL if the reply at `start` is incomplete.
static char *find_reply_end(char *start, char *end) {
  char *next = start < end ? memchr(start, '\n', end - start) : NULL;
  if (!next) return NULL;
  next++;
  int count = *start == '$' || *start == '*' ? atoi(start + 1) : -1;
  if (*start == '$' && count >= 0) return count + 2 <= end - next ? next + count + 2 : NULL;
  while (next && count-- > 0) next = find_reply_end(next, end);
  return next;
}

static void record_read(Connection *connection, char *reply, int64_t now_micros) {
  int64_t read_index = connection->answered_read_count++;
  char expected[64];
  int length = sprintf(expected, "$%d\r\nitem:%011ld", VALUE_BYTES, read_index % READ_KEY_COUNT);
  if (*reply == '-')
    step.failed_read_count++;
  else if (memcmp(reply, "$-1", 3) && memcmp(reply, expected, length))
    errx(1, "expected a reply that starts with %s, but got %.30s", expected, reply);
  record_latency(&step.reads, now_micros - read_index * 1000000 / READS_PER_S_PER_NODE);
}

static void record_write(char *reply, char *end, int64_t now_micros) {
  char *tag = reply + strlen("*2\r\n"), *outcome = find_reply_end(tag, end);
  if (*reply != '*' || !outcome) errx(1, "expected a tagged reply, but got %.60s", reply);
  if (*outcome != '-')
    record_latency(&step.saved_writes, now_micros - atol(tag + strlen("$10\r\n")));
  else if (!memcmp(outcome, "-BUSY", 5))
    step.busy_count++;
  else if (!memcmp(outcome, "-UNKNOWN", 8))
    step.unknown_count++;
  else
    step.other_error_count++;
}

static void receive_replies(int index) {
  Connection *connection = &connections[index];
  ssize_t length = read(sockets[index].fd, connection->input + connection->input_length,
                        BUFFER_BYTES - connection->input_length);
  if (length <= 0) errx(1, "connection %d was closed", index);
  int64_t now_micros = get_elapsed_micros();
  char *reply = connection->input, *end = reply + connection->input_length + length;
  for (char *next; (next = find_reply_end(reply, end)); reply = next) {
    if (index % CONNECTIONS_PER_NODE)
      record_write(reply, next, now_micros);
    else
      record_read(connection, reply, now_micros);
  }
  connection->input_length = end - reply;
  memmove(connection->input, reply, connection->input_length);
}

static void send_output(int index) {
  Connection *connection = &connections[index];
  if (!connection->output_length) return;
  ssize_t length = send(sockets[index].fd, connection->output, connection->output_length, MSG_DONTWAIT);
  if (length < 0 && errno != EAGAIN) err(1, "connection %d", index);
  if (length <= 0) return;
  connection->output_length -= length;
  memmove(connection->output, connection->output + length, connection->output_length);
}

static void receive_replies_until(int64_t end_micros) {
  int64_t remaining_micros = 0;
  do {
    ppoll(sockets, connection_count, &(struct timespec){.tv_nsec = remaining_micros * 1000}, NULL);
    for (int index = 0; index < connection_count; index++)
      if (sockets[index].revents) receive_replies(index);
  } while ((remaining_micros = end_micros - get_elapsed_micros()) > 0);
}

// Each tick uses one writing connection of each node.
static void run_step(int64_t duration_s, int64_t writes_per_s) {
  int64_t step_start_micros = get_elapsed_micros(), write_count = 0;
  for (int64_t now_micros, tick = 0;
       (now_micros = get_elapsed_micros()) < step_start_micros + duration_s * 1000000; tick++) {
    for (; write_count < (now_micros - step_start_micros) * writes_per_s / 1000000; write_count++) {
      int reader_index = write_count * CONNECTIONS_PER_NODE % connection_count;
      append_write(&connections[reader_index + 1 + tick % (CONNECTIONS_PER_NODE - 1)], now_micros);
    }
    for (int index = 0; index < connection_count; index++) {
      if (index % CONNECTIONS_PER_NODE == 0) append_due_reads(&connections[index], now_micros);
      send_output(index);
    }
    receive_replies_until(now_micros - now_micros % TICK_MICROS + TICK_MICROS);
  }
}

static void print_step(int64_t writes_per_s) {
  printf("{\"offered_per_s\": %ld, \"saved\": %ld, \"busy\": %ld, \"unknown\": %ld, \"other\": %ld,"
         " \"unsent\": %ld, \"write_p50_ms\": %.1f, \"write_p99_ms\": %.1f, \"read_p50_ms\": %.1f,"
         " \"read_p99_ms\": %.1f, \"failed_reads\": %ld}\n",
         writes_per_s, step.saved_writes.total_count, step.busy_count, step.unknown_count,
         step.other_error_count, step.unsent_count, compute_quantile_ms(&step.saved_writes, 0.5),
         compute_quantile_ms(&step.saved_writes, 0.99), compute_quantile_ms(&step.reads, 0.5),
         compute_quantile_ms(&step.reads, 0.99), step.failed_read_count);
  fflush(stdout);
}

int main(int argument_count, char **arguments) {
  connection_count = (argument_count - 4) * CONNECTIONS_PER_NODE;
  if (connection_count <= 0 || connection_count > MAX_CONNECTION_COUNT ||
      (key_count = atol(arguments[2])) <= 0)
    errx(2, "usage: write-load STEP_S KEY_COUNT WRITES_PER_S[,WRITES_PER_S...] PORT...");
  for (size_t index = 0; index < sizeof random_text; index++) random_text[index] = 1 + lrand48() % 255;
  for (int index = 0; index < connection_count; index++)
    sockets[index] = (struct pollfd){
        .fd = open_socket(atoi(arguments[4 + index / CONNECTIONS_PER_NODE])), .events = POLLIN};
  start_micros = get_elapsed_micros();
  srand48(start_micros);
  for (char *rate = strtok(arguments[3], ","); rate; rate = strtok(NULL, ",")) {
    memset(&step, 0, sizeof step);
    run_step(atol(arguments[1]), atol(rate));
    print_step(atol(rate));
  }
}
