<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.millrace</groupId>
    <artifactId>millrace</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>millrace-fuzz</artifactId>
  <description>A seeded fuzzer for the project's own parsers. Tests only</description>
</project>
