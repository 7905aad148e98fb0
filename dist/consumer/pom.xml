<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project, which knows Millrace only by the client's coordinates. See ../check. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>consumer</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <repositories>
    <repository>
      <id>millrace</id>
      <url>file://${project.basedir}/repository</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>dev.millrace</groupId>
      <artifactId>millrace-client</artifactId>
      <version>${millrace.version}</version>
    </dependency>
  </dependencies>
</project>
