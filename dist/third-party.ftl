Millrace is under the Apache License 2.0, in LICENSE. The folder lib holds these libraries, unchanged, each under its
own licence.

<#list dependencyMap as entry>
<#assign library = entry.getKey()/>
${library.groupId}:${library.artifactId}:${library.version}
    ${entry.getValue()?join("; ")}<#if library.url??>, ${library.url}</#if>
</#list>

A library's own licence text and notices are in its jar, under META-INF, if it has them. LICENSE has the text for the
others that are under the Apache License 2.0. H2 is under the MPL 2.0 or the EPL 1.0, and its source is at
https://github.com/h2database/h2database. The BSD licence of these is
below; for zstd-jni, without its third clause.

ANTLR: Copyright (c) 2012-2017 The ANTLR Project. All rights reserved.
JLine: Copyright (c) 2002-2025, the original author or authors.
RE2/J: Copyright (c) 2009 The Go Authors. All rights reserved.
zstd-jni: Copyright (c) 2014-2015, Yann Collet. Copyright (c) 2015, Luben Karavelov. All rights reserved.
Zstandard, inside zstd-jni: Copyright (c) 2016-present, Yann Collet, Facebook, Inc.

Redistribution and use in source and binary forms, with or without
modification, are permitted provided that the following conditions
are met:
1. Redistributions of source code must retain the above copyright
   notice, this list of conditions and the following disclaimer.
2. Redistributions in binary form must reproduce the above copyright
   notice, this list of conditions and the following disclaimer in the
   documentation and/or other materials provided with the distribution.
3. Neither the name of the copyright holder nor the names of its contributors
   may be used to endorse or promote products derived from this software
   without specific prior written permission.

THIS SOFTWARE IS PROVIDED BY THE COPYRIGHT HOLDERS AND CONTRIBUTORS ``AS IS'' AND
ANY EXPRESS OR IMPLIED WARRANTIES, INCLUDING, BUT NOT LIMITED TO, THE
IMPLIED WARRANTIES OF MERCHANTABILITY AND FITNESS FOR A PARTICULAR PURPOSE
ARE DISCLAIMED.  IN NO EVENT SHALL THE COPYRIGHT HOLDERS OR CONTRIBUTORS BE LIABLE
FOR ANY DIRECT, INDIRECT, INCIDENTAL, SPECIAL, EXEMPLARY, OR CONSEQUENTIAL
DAMAGES (INCLUDING, BUT NOT LIMITED TO, PROCUREMENT OF SUBSTITUTE GOODS
OR SERVICES; LOSS OF USE, DATA, OR PROFITS; OR BUSINESS INTERRUPTION)
HOWEVER CAUSED AND ON ANY THEORY OF LIABILITY, WHETHER IN CONTRACT, STRICT
LIABILITY, OR TORT (INCLUDING NEGLIGENCE OR OTHERWISE) ARISING IN ANY WAY
OUT OF THE USE OF THIS SOFTWARE, EVEN IF ADVISED OF THE POSSIBILITY OF
SUCH DAMAGE.
