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
        <include>LICENSE</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
      </includes>
    </fileSet>
  </fileSets>

  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <excludes>
        <exclude>dev.millrace:millrace-cli</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
