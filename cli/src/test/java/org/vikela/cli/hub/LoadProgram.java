package org.vikela.cli.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.PortAllocator;
import org.vikela.runtime.store.DataDirectory;

/** A programme of hubs, hospitals and workers' sites, each in a village of its own. */
final class LoadProgram {
  private static final int SITES_PER_HOSPITAL = 50;

  private static final Integer FIRST_PORT = Integer.getInteger("hub.port");

  private final SecureRandom random = new SecureRandom();
  private final ProgramAuthority authority = new ProgramAuthority(new PrivateKeys(createSeed()));
  private final List<Identity> hospitals = new ArrayList<>();
  private final List<Identity> workers = new ArrayList<>();
  private final List<DataDirectory> hubDirectories = new ArrayList<>();
  private final List<Integer> hubPorts = new ArrayList<>();

  /** Writes the hubs' directories under {@code directory}. Hospitals count as sites. */
  LoadProgram(Path directory, int hubCount, int siteCount) throws IOException {
    List<Hub> hubs = new ArrayList<>();
    for (int index = 0; index < hubCount; index++) {
      String deviceId = "hub-" + index;
      byte[] seed = createSeed();
      hubPorts.add(FIRST_PORT == null ? PortAllocator.allocatePort() : FIRST_PORT + index);
      hubs.add(
          new Hub(
              enrollDevice(deviceId, new PrivateKeys(seed)), "127.0.0.1:" + hubPorts.get(index)));
      hubDirectories.add(new DataDirectory(Files.createDirectory(directory.resolve(deviceId))));
      hubDirectories.get(index).writeEnrolment(deviceId, seed, false);
    }
    Map<Integer, PrivateKeys> siteKeysByIndex = new LinkedHashMap<>();
    for (int index = 0; index < siteCount; index++) {
      PrivateKeys keys = new PrivateKeys(createSeed());
      siteKeysByIndex.put(enrollDevice("site-" + index, keys), keys);
    }
    int headquartersIndex = Collections.max(siteKeysByIndex.keySet());
    authority.setSettings(
        ProgramSettings.DEFAULT.withHubs(hubs).withHeadquartersIndex(headquartersIndex));
    Roster roster = authority.getRoster();
    siteKeysByIndex.forEach(
        (index, keys) -> {
          boolean isHospital = (hospitals.size() + workers.size()) % SITES_PER_HOSPITAL == 0;
          (isHospital ? hospitals : workers).add(new Identity(roster, index, keys));
        });
    for (DataDirectory hub : hubDirectories) {
      Files.write(hub.path().resolve(DataDirectory.ROSTER_FILE), authority.encodeRoster());
    }
  }

  List<Identity> listHospitals() {
    return hospitals;
  }

  List<Identity> listWorkers() {
    return workers;
  }

  int getHubPort(int index) {
    return hubPorts.get(index);
  }

  HubProcess startHub(int index) throws IOException {
    return new HubProcess(hubDirectories.get(index), hubPorts.get(index));
  }

  private int enrollDevice(String deviceId, PrivateKeys keys) {
    Enrolment enrolment = new Enrolment(deviceId, deviceId, deviceId, false);
    return authority.enroll(enrolment, keys.getPublicKeys()).index();
  }

  private byte[] createSeed() {
    byte[] seed = new byte[PrivateKeys.SEED_BYTES];
    random.nextBytes(seed);
    return seed;
  }
}
