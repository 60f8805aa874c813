package org.vikela.core.message;

import java.util.List;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Sessions;

/** The app's interface to notes. */
public final class Messages {
  public static final List<Parameter> PARAMETERS = List.of();

  public Messages(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      Routing routing) {}
}
