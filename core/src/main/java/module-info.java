/** What a handset decides. The packages that are not exported are public only to each other. */
@SuppressWarnings("requires-automatic") // noise-java has no descriptor.
module org.vikela.core {
  requires static transitive org.jspecify;
  requires transitive java.xml;
  requires noise.java;
  requires org.bouncycastle.provider;

  // The app API.
  exports org.vikela.core;
  exports org.vikela.core.advice;
  exports org.vikela.core.app;
  exports org.vikela.core.file;
  exports org.vikela.core.file.model;
  exports org.vikela.core.fleet;
  exports org.vikela.core.identity;
  exports org.vikela.core.kernel;
  exports org.vikela.core.message;
  exports org.vikela.core.message.api;

  // The ports.
  exports org.vikela.core.platform;
  exports org.vikela.core.wire;

  // The policy interfaces.
  exports org.vikela.core.cache;
  exports org.vikela.core.crowd;
  exports org.vikela.core.discovery;
  exports org.vikela.core.narrowband;
  exports org.vikela.core.routing;
  exports org.vikela.core.routing.estimate;
  exports org.vikela.core.routing.gateway;
  exports org.vikela.core.session;
  exports org.vikela.core.uplink;
}
