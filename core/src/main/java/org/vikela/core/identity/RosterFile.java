package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** The roster as a file. One signature covers it all, so loading costs one verification. */
public final class RosterFile {
  private static final int MAGIC = 0x564b5253;
  private static final int FORMAT_VERSION = 1;
  private static final String PURPOSE = "vikela roster file";

  private RosterFile() {}

  /** Decodes a roster and verifies it against the programme key that it names. */
  public static Roster decode(byte[] file) {
    ByteReader reader = new ByteReader(file);
    if (reader.readInt() != MAGIC || reader.readVarint() != FORMAT_VERSION) {
      throw new MalformedDataException("not a roster file of format version " + FORMAT_VERSION);
    }
    PublicKeys programKeys = PublicKeys.read(reader);
    byte[] content = reader.readBytes();
    if (!programKeys.verify(PURPOSE, Hashes.computeSha256(content), reader.readBytes())) {
      throw new MalformedDataException("the roster file's signature does not match its content");
    }
    List<RosterEntry> entries = new ArrayList<>();
    MemberLog log = new MemberLog();
    for (ByteReader rows = new ByteReader(content); rows.hasRemaining(); ) {
      RosterEntry entry = RosterEntry.read(rows);
      log.append(entry.member());
      entries.add(entry);
    }
    return Roster.fromEntries(programKeys, entries);
  }

  static byte[] encode(List<RosterEntry> entries, PrivateKeys programKeys) {
    ByteWriter content = new ByteWriter();
    entries.forEach(entry -> entry.write(content));
    ByteWriter file = new ByteWriter().writeInt(MAGIC).writeVarint(FORMAT_VERSION);
    programKeys.getPublicKeys().write(file);
    byte[] signature = programKeys.sign(PURPOSE, Hashes.computeSha256(content.toByteArray()));
    return file.writeSection(content).writeBytes(signature).toByteArray();
  }
}
