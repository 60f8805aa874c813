package org.vikela.cli.lan;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * The software modem Dire Wolf at 1,200 bit/s, with its audio in pipes. It cannot bind its TCP
 * ports to loopback, so they are off, and it serves KISS on a serial port.
 */
final class DireWolf implements Closeable {
  private static final int SAMPLE_RATE = 22_050;
  private static final int TICK_MILLIS = 20;
  private static final int TICK_BYTES = Short.BYTES * SAMPLE_RATE * TICK_MILLIS / 1_000;

  private final Path log;
  private final RandomAccessFile speaker;
  private final Process process;

  DireWolf(Path directory, Path serialPort) throws IOException, InterruptedException {
    Path fifo = Files.createDirectories(directory).resolve("audio");
    new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor();
    // Opening a FIFO for both directions does not wait for its other end.
    speaker = new RandomAccessFile(fifo.toFile(), "rw");
    Path alsaFile =
        Files.writeString(
            directory.resolve("alsa.conf"),
            "pcm.fifo { type file slave.pcm { type null } file \"audio\" format raw }\n");
    Files.writeString(
        directory.resolve("direwolf.conf"),
        """
        ADEVICE stdin fifo
        ARATE %d
        ACHANNELS 1
        CHANNEL 0
        MYCALL N0CALL
        MODEM 1200
        AGWPORT 0
        KISSPORT 0
        SERIALKISS %s 9600
        """
            .formatted(SAMPLE_RATE, directory.relativize(serialPort)));
    log = directory.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder("direwolf", "-c", "direwolf.conf", "-t", "0", "-q", "hd")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("ALSA_CONFIG_PATH", alsaFile.toString());
    process = builder.start();
  }

  /** Plays this modem's audio to {@code receiver} in real time, until either ends. */
  void startRelay(DireWolf receiver) {
    DaemonThreads.startThread("audio-relay", () -> relayAudio(receiver.process.getOutputStream()));
  }

  /** Returns whether the process has opened neither of its TCP ports. */
  boolean hasDisabledPorts() throws IOException {
    String output = Files.readString(log, StandardCharsets.ISO_8859_1);
    return output.contains("Disabled AGW network") && output.contains("Disabled KISS network");
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    speaker.close();
  }

  /** Silence fills the gaps, since a receiver without samples keeps its last carrier. */
  private void relayAudio(OutputStream microphone) {
    try (InputStream input = new FileInputStream(speaker.getFD())) {
      for (long dueNanos = System.nanoTime(); process.isAlive(); ) {
        byte[] samples = new byte[TICK_BYTES];
        input.readNBytes(samples, 0, Math.min(TICK_BYTES, input.available() & ~1));
        microphone.write(samples);
        microphone.flush();
        // After a stall, catching up would overtake the sender and cut its frame.
        dueNanos =
            Math.max(dueNanos + TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), System.nanoTime());
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      }
    } catch (IOException | InterruptedException e) {
      process.destroy();
    }
  }
}
