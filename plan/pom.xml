<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.vikela</groupId>
    <artifactId>vikela-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>vikela-plan</artifactId>
  <description>Reads a programme's spreadsheets, and plans its couriers, relays and uplinks.</description>

  <dependencies>
    <dependency>
      <groupId>org.vikela</groupId>
      <artifactId>vikela-scenario</artifactId>
    </dependency>
    <dependency>
      <groupId>org.vikela</groupId>
      <artifactId>vikela-analysis</artifactId>
    </dependency>
    <dependency>
      <groupId>org.dhatim</groupId>
      <artifactId>fastexcel-reader</artifactId>
    </dependency>
  </dependencies>
</project>
