package org.vikela.core.file;

import java.util.List;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.session.Sessions;

/** The app's interface to files. */
public final class FileLibrary {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN);
  public static final List<Parameter> PARAMETERS = List.of();

  public FileLibrary(
      Kernel kernel, Membership membership, Sessions sessions, Discovery discovery) {}
}
