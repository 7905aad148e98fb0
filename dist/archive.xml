<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats>
    <format>tar.gz</format>
  </formats>

  <files>
    <!-- The tree's own launcher, which builds nothing when millrace.jar is beside it. -->
    <file>
      <source>../millrace</source>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../cli/target/millrace.jar</source>
    </file>
    <file>
      <source>target/THIRD-PARTY.txt</source>
    </file>
  </files>

  <fileSets>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>CONTRIBUTING.md</include>
        <include>LICENSE</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <!-- The manual links to these. -->
        <include>journal/**</include>
        <include>promises/PROMISES.md</include>
        <include>promises/README.md</include>
      </includes>
    </fileSet>
  </fileSets>

  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <excludes>
        <exclude>dev.millrace:millrace-cli</exclude>
        <exclude>*:millrace-kafka</exclude>
        <exclude>*:kafka-clients</exclude>
        <exclude>*:lz4-java</exclude>
        <exclude>*:snappy-java</exclude>
        <exclude>*:zstd-jni</exclude>
      </excludes>
    </dependencySet>
    <dependencySet>
      <outputDirectory>lib/kafka</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>*:millrace-kafka</include>
        <include>*:kafka-clients</include>
        <include>*:lz4-java</include>
        <include>*:snappy-java</include>
        <include>*:zstd-jni</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
