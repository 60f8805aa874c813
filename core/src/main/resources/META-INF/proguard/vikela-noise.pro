# NoiseExchange sets these fields by name.
-keepclassmembers class com.southernstorm.noise.protocol.HandshakeState {
  com.southernstorm.noise.protocol.DHState localKeyPair;
  com.southernstorm.noise.protocol.DHState localEphemeral;
}
